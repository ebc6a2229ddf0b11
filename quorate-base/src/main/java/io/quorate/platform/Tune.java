package io.quorate.platform;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** An experiment: values that are read from the file in {@code quorate.tune} twice a second. */
public final class Tune {
    private static volatile Properties values = new Properties();

    static {
        String file = System.getProperty("quorate.tune");
        if (file != null) {
            Thread.ofPlatform().name("tune").daemon().start(() -> {
                while (true) {
                    try {
                        Thread.sleep(500);
                        try (Reader reader = Files.newBufferedReader(Path.of(file))) {
                            Properties next = new Properties();
                            next.load(reader);
                            values = next;
                        }
                    } catch (IOException | InterruptedException e) {
                        values = new Properties();
                    }
                }
            });
        }
    }

    private Tune() {}

    public static double get(String name, double defaultValue) {
        String value = values.getProperty(name);
        return value == null ? defaultValue : Double.parseDouble(value);
    }
}
