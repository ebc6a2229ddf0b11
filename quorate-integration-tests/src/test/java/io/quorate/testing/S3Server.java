package io.quorate.testing;

import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.cluster.local.PortReservation;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.archive.storage.ObjectStore;
import io.quorate.platform.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A temporary SeaweedFS server on loopback, for {@code @RegisterExtension}. Without its program, the test is skipped. */
public final class S3Server implements BeforeEachCallback, AfterEachCallback {
    private static final String BUCKET = "quorate";

    private final String accessKeyId = Credentials.generateSecret();
    private final String secretAccessKey = Credentials.generateSecret();
    private Path program;
    private Path directory;
    private PortReservation ports;
    private Process process;

    public String getLocation() {
        return "s3://" + BUCKET + "/archives/test";
    }

    /** Returns the file for {@code --s3-options-file}. */
    public Path getOptionsFile() {
        return directory.resolve("options");
    }

    public List<String> listCredentials() {
        return List.of(accessKeyId, secretAccessKey);
    }

    private int getPort(int offset) {
        return ports.getLayout().nodeBasePort() + offset;
    }

    @Override
    public void beforeEach(ExtensionContext context) throws IOException {
        program = Path.of(
                Objects.requireNonNullElse(System.getenv("QUORATE_SEAWEEDFS_HOME"), "/usr/local"), "bin", "weed");
        Assumptions.assumeTrue(Files.isExecutable(program), "no SeaweedFS in $QUORATE_SEAWEEDFS_HOME");
        directory = Files.createTempDirectory("quorate-s3-");
        ports = PortReservation.reservePorts(1);
        Files.writeString(directory.resolve("identities.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
                                 "actions": ["Admin", "Read", "Write", "List"]}]}""".formatted(accessKeyId, secretAccessKey));
        String endpoint = "http://127.0.0.1:" + getPort(6);
        Files.writeString(
                getOptionsFile(),
                "endpoint=%s%naccess_key_id=%s%nsecret_access_key=%s%n"
                        .formatted(endpoint, accessKeyId, secretAccessKey));
        List<String> command = new ArrayList<>(List.of(
                program.toString(),
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-master.electionTimeout=1s",
                "-volume.max=32",
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.config=" + directory.resolve("identities.json"),
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.port.iceberg=0"));
        int offset = 0;
        for (String service : List.of("master", "volume", "filer", "s3")) {
            command.add("-%s.port=%d".formatted(service, getPort(offset++)));
            command.add("-%s.port.grpc=%d".formatted(service, getPort(offset++)));
        }
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("server.log").toFile())
                .start();
        ArchiveAccess.S3Options options =
                new ArchiveAccess.S3Options(endpoint, "us-east-1", accessKeyId, secretAccessKey, null);
        // SeaweedFS creates the bucket at an administrator's first write.
        try (ObjectStore probe = ObjectStore.open(new ArchiveAccess("s3://" + BUCKET, "", options), "probe")) {
            Polling.waitUntil(
                    "SeaweedFS stores an object",
                    () -> org.assertj.core.api.Assertions.catchThrowable(() -> probe.putObject("probe", new byte[4096]))
                            == null);
        }
    }

    @Override
    public void afterEach(ExtensionContext context) throws InterruptedException {
        if (process != null) {
            process.destroyForcibly().waitFor();
            ports.close();
            Directories.deleteRecursively(directory);
        }
    }
}
