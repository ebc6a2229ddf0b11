package io.quorate.cluster.admin.archive;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a process needs to read and write an archive.
 *
 * @param location an absolute directory, or {@code s3://BUCKET/PREFIX}
 * @param key the encryption key, as 64 hexadecimal digits
 * @param s3 null for a directory
 */
public record ArchiveAccess(
        String location, String key, @Nullable S3Options s3) {
    public static final String S3_SCHEME = "s3://";

    /** The server and credentials of S3-compatible storage. */
    public record S3Options(
            String endpoint,
            String region,
            String accessKeyId,
            String secretAccessKey,
            @Nullable String sessionToken) {
        /** Returns {@code text} without any credential. */
        public String redactCredentials(String text) {
            return Stream.of(secretAccessKey, sessionToken, accessKeyId)
                    .filter(Objects::nonNull)
                    .reduce(text, (redacted, secret) -> redacted.replace(secret, "[redacted]"));
        }

        @Override
        public String toString() {
            return "S3Options[region=" + region + "]";
        }
    }

    @Override
    public String toString() {
        return "ArchiveAccess[location=" + location + "]";
    }
}
