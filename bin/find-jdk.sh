# Sourced by the scripts in this directory. Exports JAVA_HOME for a JDK of version 25 or later, and MAVEN_OPTS.

is_supported_jdk() {
  local major_version
  [ -x "$1/bin/java" ] && [ -r "$1/release" ] || return 1
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  [ "${major_version:-0}" -ge 25 ]
}

find_jdk() {
  local path_java candidate
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
      "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      echo "$candidate"
      return 0
    fi
  done
  echo "quorate: no JDK 25 or later in JAVA_HOME, PATH or /usr/lib/jvm; install one and set JAVA_HOME" >&2
  return 1
}

JAVA_HOME=$(find_jdk) || exit 1
export JAVA_HOME
export MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Djansi.noreset=true ${MAVEN_OPTS:-}"
