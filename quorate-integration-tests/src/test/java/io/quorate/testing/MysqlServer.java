package io.quorate.testing;

import static io.quorate.testing.SqlAssertions.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.quorate.cluster.local.PortReservation;
import io.quorate.platform.Directories;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A temporary MySQL server for a static {@code @RegisterExtension} field. Without mysqld, the class is skipped. */
public final class MysqlServer implements BeforeAllCallback, AfterAllCallback {
    private final String password = UUID.randomUUID().toString();

    private Path directory;
    private PortReservation ports;
    private Process process;
    private Path program;
    private List<String> binaryLogOptions = List.of("--skip-log-bin");

    /** Makes this the source of an import. {@code $QUORATE_SOURCE_MYSQL_HOME} selects another version for that. */
    public MysqlServer withBinaryLog(int serverId) {
        binaryLogOptions = List.of(
                "--server-id=" + serverId,
                "--gtid-mode=ON",
                "--enforce-gtid-consistency=ON",
                "--innodb-flush-log-at-trx-commit=1");
        Optional.ofNullable(System.getenv("QUORATE_SOURCE_MYSQL_HOME"))
                .ifPresent(home -> program = Path.of(home, "bin", "mysqld"));
        return this;
    }

    /** Call it after {@link #withBinaryLog}. */
    public MysqlServer withIgnoredDatabase(String database) {
        return withOption("--binlog-ignore-db=" + database);
    }

    /** Call it after {@link #withBinaryLog}. */
    public MysqlServer withOption(String option) {
        binaryLogOptions =
                Stream.concat(binaryLogOptions.stream(), Stream.of(option)).toList();
        return this;
    }

    /** Returns the first MySQL 8.4 server in {@code $QUORATE_MYSQL_HOME/bin} or {@code $PATH}. */
    public static Optional<Path> findServerProgram() {
        Stream<String> home =
                Stream.ofNullable(System.getenv("QUORATE_MYSQL_HOME")).map(path -> path + "/bin");
        return Stream.concat(home, Arrays.stream(System.getenv("PATH").split(File.pathSeparator)))
                .map(path -> Path.of(path, "mysqld"))
                .filter(Files::isExecutable)
                .filter(MysqlServer::isSupportedVersion)
                .findFirst();
    }

    /** MariaDB's server has the same name, and the tests expect the answers of MySQL 8.4. */
    private static boolean isSupportedVersion(Path program) {
        try (BufferedReader output = new ProcessBuilder(program.toString(), "--version")
                .redirectErrorStream(true)
                .start()
                .inputReader()) {
            return output.readAllAsString().contains(" Ver 8.4.");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Connects as root with Connector/J. */
    public synchronized Connection openConnection() throws SQLException {
        return DriverManager.getConnection("jdbc:mysql://127.0.0.1:" + getPort() + "/", "root", password);
    }

    /** Loads the rules from 2020 to 2036 of one zone that has summer time in the northern hemisphere. */
    public void loadTimeZone(String name) throws SQLException {
        ZoneRules rules = ZoneId.of(name).getRules();
        Instant time = Instant.parse("2020-01-01T00:00:00Z");
        ZoneOffsetTransition first = rules.nextTransition(time);
        try (Connection connection = openConnection()) {
            executeSql(
                    connection,
                    "SET sql_log_bin = 0",
                    "USE mysql",
                    "INSERT INTO time_zone VALUES (1, 'N')",
                    "INSERT INTO time_zone_name VALUES ('%s', 1)".formatted(name),
                    "INSERT INTO time_zone_transition_type VALUES (1, 0, %d, 0, 'STD'), (1, 1, %d, 1, 'DST')"
                            .formatted(
                                    first.getOffsetBefore().getTotalSeconds(),
                                    first.getOffsetAfter().getTotalSeconds()));
            for (int count = 0; count < 34; count++) {
                ZoneOffsetTransition transition = rules.nextTransition(time);
                time = transition.getInstant();
                executeSql(
                        connection,
                        "INSERT INTO time_zone_transition VALUES (1, %d, %d)"
                                .formatted(time.getEpochSecond(), transition.isGap() ? 1 : 0));
            }
        }
    }

    public int getPort() {
        return ports.getLayout().nodeBasePort();
    }

    public String getPassword() {
        return password;
    }

    /** Returns the authority that signed the server's generated certificate. */
    public Path getAuthorityFile() {
        return directory.resolve("data", "ca.pem");
    }

    public void killAndRestart() throws IOException, InterruptedException {
        process.destroyForcibly().waitFor();
        startServer();
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
        program =
                Optional.ofNullable(program).or(MysqlServer::findServerProgram).orElse(null);
        if (program == null) {
            String reason =
                    "SKIPPED %s: no mysqld of MySQL 8.4 in $QUORATE_MYSQL_HOME/bin or $PATH; .ci/run shows how to install it"
                            .formatted(context.getDisplayName());
            System.err.println(reason);
            abort(reason);
        }
        directory = Files.createTempDirectory("quorate-mysql-");
        ports = PortReservation.reservePorts(1);
        process = startProcess("--initialize-insecure");
        assertThat(process.waitFor()).as(this::readLog).isZero();
        Files.writeString(
                directory.resolve("init.sql"), "ALTER USER root@localhost IDENTIFIED BY '" + password + "';\n");
        startServer();
    }

    /** Starts the server again if it has crashed, or does so within a few seconds. Thread-safe. */
    public synchronized void restartAfterCrash() throws IOException, InterruptedException {
        if (process.waitFor(5, TimeUnit.SECONDS)) {
            System.err.println("mysqld has exited:\n" + readLog());
            startServer();
        }
    }

    private void startServer() throws IOException {
        // A killed server leaves its pid in this file, and mysqld aborts if another process or thread now has that pid.
        Files.deleteIfExists(directory.resolve("socket.lock"));
        process = startProcess("--init-file=" + directory.resolve("init.sql"));
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        Polling.waitUntil("mysqld accepts connections", () -> {
            assertThat(process.isAlive()).as(this::readLog).isTrue();
            return readLog().contains("ready for connections");
        });
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException, InterruptedException {
        if (process != null) {

            process.destroyForcibly().waitFor();
            ports.close();
            Directories.deleteRecursively(directory);
        }
    }

    private Process startProcess(String option) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                program.toString(),
                "--no-defaults",
                "--user=" + System.getProperty("user.name"),
                "--datadir=" + directory.resolve("data"),
                "--socket=" + directory.resolve("socket"),
                "--bind-address=127.0.0.1",
                "--port=" + getPort(),
                "--mysqlx=OFF",
                "--innodb-flush-method=nosync",
                "--innodb-flush-log-at-trx-commit=0",
                "--default-time-zone=+00:00",
                "--character-set-server=utf8mb4",
                "--collation-server=utf8mb4_0900_ai_ci",
                option);
        builder.command().addAll(binaryLogOptions);
        return builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve("mysqld.log").toFile())
                .start();
    }

    private String readLog() {
        try {
            return Files.readString(directory.resolve("mysqld.log"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
