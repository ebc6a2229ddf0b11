package io.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.node.storage.DataDirectory;
import io.quorate.store.Store;
import io.quorate.store.StoreFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a {@code tables/} that is a bind mount from the file system of its data directory, in a private namespace. */
class BindMountTest {
    @TempDir
    private Path root;

    @Test
    void createsCheckpointAndInstallsSnapshot() throws Exception {
        Files.createDirectory(root.resolve("volume"));
        Files.createDirectory(root.resolve("tables"));
        assumeTrue(runWithBindMount("true") == 0, "this user cannot create a mount namespace");

        int exitCode = runWithBindMount(
                "\"$JAVA\" --enable-native-access=ALL-UNNAMED " + getClass().getName());

        assertThat(exitCode).as(Files.readString(root.resolve("output"))).isZero();
    }

    private int runWithBindMount(String command) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(
                        "sh",
                        "-c",
                        "unshare --map-root-user --mount sh -c 'mount --bind volume tables && " + command + "'")
                .directory(root.toFile())
                .redirectErrorStream(true)
                .redirectOutput(root.resolve("output").toFile());
        builder.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start().waitFor();
    }

    /** Runs in the namespace, with the data directory as its working directory. */
    public static void main(String[] arguments) throws IOException {
        DataDirectory directory = new DataDirectory(Path.of("").toAbsolutePath());
        try (StoreFixture fixture = new StoreFixture(directory.getTablesDirectory())) {
            Store store = fixture.getStore();
            var _ = store.createCheckpoint(directory.getOutgoingSnapshotDirectory());
            Path snapshot = store.createCheckpoint(directory.getIncomingSnapshotDirectory())
                    .directory();
            store.getApplier().installSnapshot(store.prepareSnapshot(snapshot));
        }
    }
}
