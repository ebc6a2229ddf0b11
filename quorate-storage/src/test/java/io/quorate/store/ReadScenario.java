package io.quorate.store;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The settings of one measurement of {@link ReadBenchmark}. */
record ReadScenario(Map<String, String> settings) {
    /** A {@code rate} of 0 saturates the path. A {@code keys} of 0 stands for all rows. */
    private static final Map<String, String> DEFAULTS = Map.of(
            "path", "lookup",
            "rate", "12500",
            "loops", "4",
            "connections", "128",
            "range_percent", "10",
            "keys", "0",
            "millis", "5000");

    private static final int CACHED_KEY_COUNT = 256;

    /** Parses {@code name=value} pairs that are separated by commas. */
    static ReadScenario parse(String text) {
        Map<String, String> settings = new HashMap<>(DEFAULTS);
        for (String setting : text.split(",", -1)) {
            String[] parts = setting.split("=", 2);
            if (parts.length < 2 || !DEFAULTS.containsKey(parts[0])) {
                throw new IllegalArgumentException(
                        "invalid setting '%s'; the names and defaults are %s".formatted(setting, DEFAULTS));
            }
            settings.put(parts[0], parts[1]);
        }
        return new ReadScenario(settings);
    }

    String getText(String name) {
        return settings.get(name);
    }

    int getNumber(String name) {
        return Integer.parseInt(settings.get(name));
    }

    Duration getDuration() {
        return Duration.ofMillis(getNumber("millis"));
    }

    /** Returns the same load on rows that are all cached, and so are read on the event loops. */
    ReadScenario toCachedControl() {
        return parse("path=loop,keys=%d,rate=%s,loops=%s,connections=%s,range_percent=%s,millis=%s"
                .formatted(
                        CACHED_KEY_COUNT,
                        getText("rate"),
                        getText("loops"),
                        getText("connections"),
                        getText("range_percent"),
                        getText("millis")));
    }
}
