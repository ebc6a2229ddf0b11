package io.quorate.node.snapshot;

import io.quorate.node.snapshot.SnapshotMessage.SnapshotFile;
import io.quorate.platform.Directories;
import io.quorate.replication.NodeId;
import io.quorate.replication.budget.PartialTransfer;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The directory into which a {@link SnapshotDownload} copies, on the file system of the store. */
public record IncomingDirectory(Path root) {
    public Optional<PartialTransfer> findPartialTransfer() {
        File[] peerDirectories = root.toFile().listFiles((_, name) -> !name.startsWith("."));
        if (peerDirectories == null || peerDirectories.length == 0) {
            return Optional.empty();
        }
        try {
            long byteCount = Directories.listRecursively(peerDirectories[0].toPath()).stream()
                    .map(Path::toFile)
                    .filter(File::isFile)
                    .mapToLong(File::length)
                    .sum();
            return Optional.of(new PartialTransfer(new NodeId(peerDirectories[0].getName()), byteCount));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Returns a second directory with the files of {@code download}, which stays resumable while that one changes. */
    public Path createWorkingCopy(Path download) throws IOException {
        Path copy = root.resolve(".prepared");
        Directories.deleteRecursively(copy);
        Files.createDirectory(copy);
        for (Path source : Directories.listChildren(download)) {
            SnapshotFile file = SnapshotFile.describeFile(source);
            if (file.isImmutable()) {
                Files.createLink(copy.resolve(file.name()), source);
            } else {
                try (FileChannel channel = FileChannel.open(Files.copy(source, copy.resolve(file.name())))) {
                    channel.force(true);
                }
            }
        }
        Directories.syncDirectory(copy);
        return copy;
    }

    public void deleteFiles() {
        Directories.deleteRecursively(root);
    }
}
