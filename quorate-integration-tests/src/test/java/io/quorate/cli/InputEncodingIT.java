package io.quorate.cli;

import static io.quorate.testing.SqlAssertions.queryColumn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Arguments and files with text beyond ASCII. */
class InputEncodingIT {
    private static final String GROUP = "g1";
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    @TempDir
    private Path directory;

    @BeforeEach
    void createTable() throws SQLException {
        CLUSTER.executeSql(
                GROUP,
                "DROP DATABASE IF EXISTS shop",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
                "INSERT INTO shop.orders VALUES (1)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "LC_ALL=C", "LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
    void readsArgumentsAsUtf8WithoutAUsableLocale(String variables) throws Exception {
        addColumn(variables, "K\\xc3\\xb6ln").assertExitCode(0);

        try (Connection connection = CLUSTER.connectToPrimary(GROUP)) {
            assertThat(queryColumn(connection, "SELECT depot FROM shop.orders")).containsExactly("Köln");
        }
    }

    @Test
    void refusesAnArgumentThatCannotBeDecoded() throws Exception {
        assertThat(addColumn("LC_ALL=C.UTF-8", "K\\xf6ln").assertExitCode(2).stdout())
                .contains("is not valid UTF-8");
    }

    @Test
    void ignoresAByteOrderMark() throws Exception {
        String password = "a-password-of-24-letters";
        CLUSTER.runJsonCommand("user", "add", "shop", "--password-file=" + writeFile(password + "\r\n"));

        String address = CLUSTER.getConfig().getNode("g1-n1").sqlAddress().toString();
        try (Connection connection = DriverManager.getConnection("jdbc:mysql://" + address, "shop", password)) {
            assertThat(queryColumn(connection, "SELECT id FROM shop.orders")).containsExactly("1");
        }
        CommandResult.runCommand("schema", "check", writeFile("CREATE TABLE t (id INT PRIMARY KEY);"))
                .assertExitCode(0);
    }

    private String writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("input"), BYTE_ORDER_MARK + text)
                .toString();
    }

    /** The shell decodes {@code escapedDefault}, so that its bytes do not depend on the locale of this JVM. */
    private static CommandResult addColumn(String variables, String escapedDefault) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                "bash",
                "-c",
                "env $1 ../bin/quorate migration start \"$(printf %b \"$2\")\" --database=shop --wait --cluster=\"$3\"",
                "bash",
                variables,
                "ALTER TABLE orders ADD depot VARCHAR(20) DEFAULT '" + escapedDefault + "'",
                CLUSTER.getConfig().file().toString());
        builder.environment().keySet().removeIf(name -> name.equals("LANG") || name.startsWith("LC_"));
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new CommandResult(process.waitFor(), output, "");
    }
}
