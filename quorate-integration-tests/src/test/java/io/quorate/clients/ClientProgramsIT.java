package io.quorate.clients;

import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.Address;
import io.quorate.cluster.security.Credentials;
import io.quorate.schema.ServerProperties;
import io.quorate.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Unmodified client programs, directly and through the router. */
class ClientProgramsIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static final Path SCRIPTS = Path.of("src/test/clients").toAbsolutePath();

    @TempDir
    private Path directory;

    @BeforeEach
    void resetDatabase() throws SQLException {
        ClientTarget.resetDatabase(CLUSTER);
    }

    @ParameterizedTest
    @EnumSource
    void runsMariadbClient(ClientTarget target) throws IOException {
        runShellScenario(ClientProgram.findProgram("the mariadb client", "mariadb"), target);
    }

    @ParameterizedTest
    @EnumSource
    void runsMysqlClient(ClientTarget target) throws IOException {
        // MySQL 9 has mysql_native_password only as an optional plugin, so the client must work without any.
        runShellScenario(
                ClientProgram.findMysqlProgram("mysql"), target, "--plugin-dir=" + directory, "--loose-commands");
    }

    @ParameterizedTest
    @EnumSource
    void runsPyMysql(ClientTarget target) throws IOException {
        runScript(
                ClientProgram.findProgram("PyMySQL", "python3", "-c", "import pymysql"), "pymysql_scenario.py", target);
    }

    @ParameterizedTest
    @EnumSource
    void runsNodeMysql2(ClientTarget target) throws IOException {
        ClientProgram node = ClientProgram.findProgram(
                "Node.js with mysql2",
                "node",
                SCRIPTS.resolve("node_modules/mysql2").toString());
        runScript(node, "mysql2_scenario.mjs", target);
    }

    @ParameterizedTest
    @EnumSource
    void runsSysbench(ClientTarget target) throws IOException, SQLException {
        ClientProgram sysbench = ClientProgram.findProgram("sysbench", "sysbench");
        Address address = target.getAddress(CLUSTER);
        String config = "--config-file="
                + Files.writeString(directory.resolve("sysbench.cnf"), """
                mysql-host=%s
                mysql-port=%d
                mysql-user=%s
                mysql-password=%s
                mysql-db=%s
                """.formatted(
                                address.host(),
                                address.port(),
                                Credentials.ADMIN_USER,
                                CLUSTER.getCluster().getCredentials().adminPassword(),
                                ClientTarget.DATABASE));
        sysbench.runSuccessfully(null, config, "oltp_read_write", "prepare");
        Consumer<String> runWorkload = workload -> assertThat(sysbench.runSuccessfully(
                        null, config, "--threads=4", "--events=100", "--time=0", "oltp_" + workload, "run"))
                .containsPattern("transactions: +100 ");
        Stream.of("read_write", "read_only", "write_only", "point_select", "update_index", "update_non_index", "insert")
                .forEach(runWorkload);
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            assertThat(queryLong(connection, "SELECT COUNT(*) FROM shop.sbtest1"))
                    .isEqualTo(10_100);
        }
        runWorkload.accept("delete");
    }

    private void runShellScenario(ClientProgram shell, ClientTarget target, String... options) throws IOException {
        Path script = Files.writeString(directory.resolve("script.sql"), """
                use shop
                CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(20));
                INSERT INTO items VALUES (1, 'caffè; latte'), (2, NULL);
                ALTER TABLE items MODIFY id BIGINT NOT NULL, ADD COLUMN stock INT NOT NULL DEFAULT 7;
                SELECT * FROM items ORDER BY id;
                SHOW TABLES;
                status
                SELECT missing FROM items;
                """);
        Stream<String> arguments = Stream.concat(
                Stream.of("--defaults-file=" + target.writeOptionFile(CLUSTER, directory)), Arrays.stream(options));
        ClientProgram.Result result = shell.runProgram(script, arguments.toArray(String[]::new));
        assertThat(result.output())
                .contains(
                        "id\tname\tstock\n1\tcaffè; latte\t7\n2\tNULL\t7\n",
                        "Tables_in_shop\nitems\n",
                        ServerProperties.VERSION,
                        "Uptime:",
                        "ERROR 1054 (42S22)");
    }

    private void runScript(ClientProgram interpreter, String script, ClientTarget target) throws IOException {
        String optionFile = target.writeOptionFile(CLUSTER, directory).toString();
        assertThat(interpreter.runSuccessfully(
                        null, SCRIPTS.resolve(script).toString(), optionFile, ClientTarget.DATABASE))
                .endsWith("passed\n");
    }
}
