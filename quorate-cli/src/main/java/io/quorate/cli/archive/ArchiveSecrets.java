package io.quorate.cli.archive;

import io.quorate.base.Aead;
import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.LocalPaths;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.node.archive.storage.ObjectStore;
import io.quorate.platform.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name the archive's key and the S3 credentials. No secret is ever an argument. */
final class ArchiveSecrets {
    private static final int KEY_BYTES = 32;
    private static final String DEFAULT_REGION = "us-east-1";
    private static final Map<String, String> VARIABLES_BY_OPTION = Map.of(
            "endpoint", "AWS_ENDPOINT_URL",
            "region", "AWS_REGION",
            "access_key_id", "AWS_ACCESS_KEY_ID",
            "secret_access_key", "AWS_SECRET_ACCESS_KEY",
            "session_token", "AWS_SESSION_TOKEN",
            "ca_file", "AWS_CA_BUNDLE");

    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The encryption key (default: archive-key in the credentials directory).")
    private @Nullable Path keyFile;

    @Option(
            names = "--s3-options-file",
            paramLabel = "FILE",
            description =
                    "Lines NAME=VALUE with endpoint, region, access_key_id and secret_access_key (default: archive-s3 in the credentials directory, the AWS_* variables, or the file that enabled the location).")
    private @Nullable Path s3OptionsFile;

    Path getKeyFile(ClusterConfig cluster) {
        return keyFile != null ? keyFile : cluster.credentialsDirectory().resolve("archive-key");
    }

    /** Returns whether it has created the default key file. A file that the operator names must exist. */
    boolean createMissingKey(ClusterConfig cluster, String location) {
        boolean isMissing = keyFile == null && Files.notExists(getKeyFile(cluster));
        if (isMissing) {
            checkLocationIsUnused(cluster, location);
            AtomicFiles.writePrivateFile(
                    getKeyFile(cluster), HexFormat.of().formatHex(Aead.generateRandomBytes(KEY_BYTES)) + "\n");
        }
        return isMissing;
    }

    /** An operator who is told to keep a copy of a new key could overwrite the only copy of the archive's. */
    private void checkLocationIsUnused(ClusterConfig cluster, String location) {
        ArchiveAccess access = createAccess(cluster, location, "");
        for (GroupConfig group : cluster.groups()) {
            try (ObjectStore objects = ObjectStore.open(access, group.name())) {
                if (objects.findObject(ObjectStore.DESCRIPTOR_NAME) != null) {
                    throw OperationException.ofRefusal(
                            "%s is missing, and the archive at %s has a key; pass it with --key-file, or use a new location"
                                    .formatted(getKeyFile(cluster), objects));
                }
            } catch (OperationException e) {
                if (e.getKind() != OperationException.Kind.FAILED) {
                    throw e;
                }
                // Only the nodes must reach the archive, and they refuse another key.
                return;
            }
        }
    }

    ArchiveAccess readAccess(ClusterConfig cluster, String location) {
        return createAccess(
                cluster,
                location,
                readFile(getKeyFile(cluster), "the archive's key; pass --key-file")
                        .strip());
    }

    private ArchiveAccess createAccess(ClusterConfig cluster, String location, String key) {
        return new ArchiveAccess(
                location, key, location.startsWith(ArchiveAccess.S3_SCHEME) ? readS3Options(cluster, location) : null);
    }

    /** Makes a directory absolute, because the nodes have other working directories. */
    static String parseLocation(String text) {
        if (text.startsWith(ArchiveAccess.S3_SCHEME) && !text.contains("@")) {
            return text;
        }
        if (text.isBlank() || text.contains("://")) {
            // The message omits the text, which may have a password.
            throw OperationException.ofInvalidInput(
                    "invalid archive location: expected a directory or s3://BUCKET/PREFIX");
        }
        try {
            return LocalPaths.parsePath(text).toAbsolutePath().normalize().toString();
        } catch (IllegalArgumentException e) {
            throw OperationException.ofInvalidInput("invalid archive location: " + e.getMessage());
        }
    }

    /** Lets the commands that read {@code location} omit {@code --s3-options-file}. */
    void saveS3OptionsPath(ClusterConfig cluster, String location) {
        if (s3OptionsFile != null) {
            LocationFiles.writeS3OptionsPath(cluster, location, s3OptionsFile.toAbsolutePath());
        }
    }

    private Optional<Path> findS3OptionsFile(ClusterConfig cluster, String location) {
        return Optional.ofNullable(s3OptionsFile)
                .or(() -> Optional.of(cluster.credentialsDirectory().resolve("archive-s3"))
                        .filter(path -> !Files.notExists(path)))
                .or(() -> LocationFiles.findS3OptionsPath(cluster, location)
                        .filter(_ -> System.getenv(VARIABLES_BY_OPTION.get("endpoint")) == null));
    }

    private ArchiveAccess.S3Options readS3Options(ClusterConfig cluster, String location) {
        Path file = findS3OptionsFile(cluster, location).orElse(null);
        if (file == null) {
            return createS3Options(
                    name -> System.getenv(VARIABLES_BY_OPTION.get(name)),
                    name -> "set %s, or pass --s3-options-file".formatted(VARIABLES_BY_OPTION.get(name)));
        }
        Map<String, String> values = new HashMap<>();
        List<String> lines =
                readFile(file, "the S3 options").lines().map(String::strip).toList();
        for (int index = 0; index < lines.size(); index++) {
            String[] pair = lines.get(index).split("\\s*=\\s*", 2);
            if (pair.length == 2 && VARIABLES_BY_OPTION.containsKey(pair[0])) {
                values.put(pair[0], pair[1]);
            } else if (!lines.get(index).isEmpty() && !lines.get(index).startsWith("#")) {
                throw OperationException.ofInvalidInput("invalid line %d of %s: expected NAME=VALUE with a name of %s"
                        .formatted(index + 1, file, new TreeSet<>(VARIABLES_BY_OPTION.keySet())));
            }
        }
        return createS3Options(values::get, _ -> "add it to " + file);
    }

    /** The endpoint has no default, so that no host is contacted that the operator has not named. */
    private static ArchiveAccess.S3Options createS3Options(
            Function<String, @Nullable String> values, UnaryOperator<String> remedy) {
        Function<String, Optional<String>> optional =
                name -> Optional.ofNullable(values.apply(name)).filter(value -> !value.isBlank());
        UnaryOperator<String> required = name -> optional.apply(name)
                .orElseThrow(() -> OperationException.ofInvalidInput(
                        "the S3 option %s is missing; %s".formatted(name, remedy.apply(name))));
        return new ArchiveAccess.S3Options(
                required.apply("endpoint"),
                optional.apply("region").orElse(DEFAULT_REGION),
                required.apply("access_key_id"),
                required.apply("secret_access_key"),
                optional.apply("session_token").orElse(null),
                optional.apply("ca_file")
                        .map(path -> readFile(LocalPaths.parsePath(path), "the S3 option ca_file"))
                        .orElse(null));
    }

    private static String readFile(Path file, String description) {
        try {
            return TextFiles.readText(file);
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot read " + description, e);
        }
    }
}
