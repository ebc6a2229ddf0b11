package io.quorate.cli.importer;

import static java.util.stream.Collectors.joining;

import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.platform.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads the connection options in the {@code [client]} and {@code [mysql]} groups of a MySQL option file. */
final class SourceOptionFile {
    private static final Set<String> GROUPS = Set.of("[client]", "[mysql]");
    private static final Pattern OPTION = Pattern.compile(
            "([\\w-]+)\\s*(?:=\\s*(?:\"((?:\\\\.|[^\"\\\\])*+)\"|'((?:\\\\.|[^'\\\\])*+)'|([^#]*?)))?\\s*(?:#.*)?");
    private static final Pattern ESCAPE = Pattern.compile("\\\\([btnrs\\\\\"'])");
    private static final Pattern CERTIFICATE =
            Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");
    private static final List<String> SSL_MODES =
            List.of("DISABLED", "PREFERRED", "REQUIRED", "VERIFY_CA", "VERIFY_IDENTITY");
    private static final int DEFAULT_PORT = 3306;

    private SourceOptionFile() {}

    static SourceOptions readOptions(Path file) {
        Map<String, String> options = parseOptions(file);
        String user = options.get("user");
        if (user == null) {
            throw OperationException.ofInvalidInput("the [client] group of " + file + " has no user");
        }
        if (!options.containsKey("host") && !options.containsKey("port")) {
            throw OperationException.ofInvalidInput(
                    "the [client] group of " + file + " has no host; nodes connect over TCP");
        }
        Address address;
        try {
            String host = options.getOrDefault("host", Address.LOOPBACK_HOST);
            address = Address.parse((host.contains(":") ? "[" + host + "]" : host) + ":"
                    + options.getOrDefault("port", Integer.toString(DEFAULT_PORT)));
        } catch (IllegalArgumentException e) {
            throw OperationException.ofInvalidInput("invalid host or port in " + file + ": " + e.getMessage());
        }
        String authorityFile = options.get("ssl-ca");
        SourceOptions source = new SourceOptions(
                address,
                user,
                options.getOrDefault("password", ""),
                authorityFile == null ? null : readCertificates(Path.of(authorityFile)),
                readSslMode(options, file).equals("VERIFY_IDENTITY"));
        source.checkVerification();
        return source;
    }

    /** Refuses a mode with which the connection would be less protected than the file intends. */
    private static String readSslMode(Map<String, String> options, Path file) {
        String mode = options.getOrDefault("ssl-mode", "PREFERRED").toUpperCase(Locale.ROOT);
        if (!SSL_MODES.contains(mode)) {
            throw OperationException.ofInvalidInput(
                    "invalid ssl-mode=%s in %s, expected one of %s".formatted(mode, file, SSL_MODES));
        }
        if (SSL_MODES.indexOf(mode) >= SSL_MODES.indexOf("REQUIRED") && !options.containsKey("ssl-ca")) {
            throw OperationException.ofInvalidInput("ssl-mode=%s in %s needs ssl-ca=FILE".formatted(mode, file));
        }
        return mode;
    }

    /** An error names only the number of a line, which can hold the password. */
    private static Map<String, String> parseOptions(Path file) {
        Map<String, String> options = new HashMap<>();
        List<String> lines = readFile(file).lines().map(String::strip).toList();
        boolean isSelected = false;
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            if (line.startsWith("!include")) {
                throw OperationException.ofInvalidInput(
                        "line %d of %s has !include, which is not supported; put the options in one file"
                                .formatted(index + 1, file));
            } else if (line.startsWith("[")) {
                isSelected = GROUPS.stream().anyMatch(line.toLowerCase(Locale.ROOT)::startsWith);
            } else if (isSelected && !line.isEmpty() && !line.startsWith("#") && !line.startsWith(";")) {
                Matcher option = OPTION.matcher(line);
                if (!option.matches()) {
                    throw OperationException.ofInvalidInput(
                            "line %d of %s is not an option, expected NAME=VALUE".formatted(index + 1, file));
                }
                String value = IntStream.rangeClosed(2, 4)
                        .mapToObj(option::group)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse("");
                options.put(option.group(1).replace('_', '-').replaceFirst("^loose-", ""), replaceEscapes(value));
            }
        }
        return options;
    }

    private static String replaceEscapes(String value) {
        return ESCAPE.matcher(value)
                .replaceAll(escape -> Matcher.quoteReplacement(
                        String.valueOf("\b\t\n\r \\\"'".charAt("btnrs\\\"'".indexOf(escape.group(1))))));
    }

    /** Returns only the certificates, because the file can also hold comments and a private key. */
    private static String readCertificates(Path file) {
        String certificates = CERTIFICATE
                .matcher(readFile(file))
                .results()
                .map(MatchResult::group)
                .collect(joining("\n"));
        if (certificates.isEmpty()) {
            throw OperationException.ofInvalidInput("ssl-ca=" + file + " has no PEM certificate");
        }
        return certificates;
    }

    private static String readFile(Path file) {
        try {
            return TextFiles.readText(file);
        } catch (IOException e) {
            throw OperationException.ofInvalidInput("cannot read " + file + ": " + OperationException.describeCause(e));
        }
    }
}
