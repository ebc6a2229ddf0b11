package io.quorate.cluster;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Parses the paths that users give in arguments and in the cluster file. */
public final class LocalPaths {
    /** Matches {@code s3://bucket/key}, {@code file:/path} and {@code user@host:/path}, but no time of day in a name. */
    private static final Pattern REMOTE_PREFIX = Pattern.compile("[^/]+:/");

    private LocalPaths() {}

    /** Throws {@link IllegalArgumentException} for a URL, which would otherwise name a directory such as {@code s3:}. */
    public static Path parsePath(String text) {
        if (REMOTE_PREFIX.matcher(text).lookingAt()) {
            throw new IllegalArgumentException(
                    "'%s' is a URL or a remote location, expected a path on this machine; write './%1$s' for a local path of that name"
                            .formatted(text));
        }
        return Path.of(text);
    }
}
