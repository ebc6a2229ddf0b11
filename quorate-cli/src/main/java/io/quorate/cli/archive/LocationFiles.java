package io.quorate.cli.archive;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import io.quorate.cluster.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** Remembers each group's archive beside the credentials, for commands that run while the group is down. */
final class LocationFiles {
    private LocationFiles() {}

    static void writeLocation(ClusterConfig cluster, String group, String location) {
        AtomicFiles.writePublicFile(resolveFile(cluster, group), location);
    }

    static Optional<String> findLocation(ClusterConfig cluster, String group) {
        try {
            return Optional.of(Files.readString(resolveFile(cluster, group)));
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
