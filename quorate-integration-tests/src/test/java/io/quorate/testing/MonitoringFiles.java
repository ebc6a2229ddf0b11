package io.quorate.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.cluster.ProcessConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Compares the alert rules and the Grafana dashboard in deploy/ with what processes export. */
public final class MonitoringFiles {
    public static final Path DASHBOARD = Path.of("../deploy/grafana/dashboard.json");
    public static final String IMPORT_PREFIX = "quorate_import_";

    private static final Path ALERTS = Path.of("../deploy/prometheus/alerts.yaml");
    private static final Pattern METRIC_NAME = Pattern.compile("quorate_[a-z0-9_]+");
    private static final Pattern SAMPLE_NAME = Pattern.compile("^" + METRIC_NAME.pattern(), Pattern.MULTILINE);

    private MonitoringFiles() {}

    public static List<String> listUsedMetrics() throws IOException {
        return listMatches(METRIC_NAME, Files.readString(DASHBOARD) + Files.readString(ALERTS));
    }

    /** Returns the metrics that have a sample in {@code page}. */
    public static List<String> listExportedMetrics(String page) {
        return listMatches(SAMPLE_NAME, page);
    }

    public static String readMetrics(ProcessConfig process) throws IOException {
        try (InputStream page = URI.create("http://" + process.httpAddress() + "/metrics")
                .toURL()
                .openStream()) {
            return new String(page.readAllBytes(), UTF_8);
        }
    }

    private static List<String> listMatches(Pattern pattern, String text) {
        return pattern.matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
    }
}
