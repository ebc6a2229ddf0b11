package io.quorate.base;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;

/** An experiment: settings that a file changes while the process runs. */
public final class Tune {
    private static volatile Properties values = new Properties();

    static {
        String file = System.getenv("QUORATE_TUNE_FILE");
        if (file != null) {
            PeriodicTask.start("tune", Duration.ofMillis(200), () -> {
                try (Reader reader = Files.newBufferedReader(Path.of(file))) {
                    Properties read = new Properties();
                    read.load(reader);
                    values = read;
                } catch (IOException e) {
                    values = new Properties();
                }
            });
        }
    }

    private Tune() {}

    public static long get(String name, long fallback) {
        String value = values.getProperty(name);
        return value == null ? fallback : Long.parseLong(value);
    }
}
