package io.quorate.platform;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** The files that are packaged in the jar. */
public final class Resources {
    private Resources() {}

    /** Reads the file {@code name} in the package of {@code owner}. */
    public static byte[] readResource(Class<?> owner, String name) {
        try (InputStream input = requireNonNull(owner.getResourceAsStream(name), name)) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read resource " + name + ": " + e, e);
        }
    }
}
