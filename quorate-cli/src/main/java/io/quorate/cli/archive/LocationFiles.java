package io.quorate.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import io.quorate.cluster.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/** Remembers each group's archive beside the credentials, for commands that run while the group is down. */
final class LocationFiles {
    private LocationFiles() {}

    static void writeLocation(ClusterConfig cluster, String group, String location) {
        AtomicFiles.writePublicFile(resolveFile(cluster, group), location);
    }

    static Optional<String> findLocation(ClusterConfig cluster, String group) {
        return findText(resolveFile(cluster, group));
    }

    static void writeS3OptionsPath(ClusterConfig cluster, String location, Path optionsFile) {
        AtomicFiles.writePublicFile(resolveS3File(cluster, location), optionsFile.toString());
    }

    static Optional<Path> findS3OptionsPath(ClusterConfig cluster, String location) {
        return findText(resolveS3File(cluster, location)).map(Path::of);
    }

    private static Path resolveS3File(ClusterConfig cluster, String location) {
        return resolveFile(cluster, UUID.nameUUIDFromBytes(location.getBytes(UTF_8)) + ".s3-options");
    }

    private static Optional<String> findText(Path file) {
        try {
            return Optional.of(Files.readString(file));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot read the location of the archive; pass --from", e);
        }
    }

    private static Path resolveFile(ClusterConfig cluster, String group) {
        return cluster.credentialsDirectory().resolve("archive-locations", group);
    }
}
