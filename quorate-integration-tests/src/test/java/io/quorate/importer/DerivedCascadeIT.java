package io.quorate.importer;

import static io.quorate.importer.TestImport.executeOn;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The rows that an import derives for cascades whose result depends on details of InnoDB. */
class DerivedCascadeIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    private final TestImport app = new TestImport(CLUSTER, "app");

    @BeforeAll
    static void createAccount() throws SQLException {
        TestImport.createAccount(SOURCE);
    }

    @AfterEach
    void removeDatabases() throws SQLException {
        app.runCommand("cancel");
        CLUSTER.executeSql("g1", "DROP DATABASE IF EXISTS app");
        executeOn(SOURCE, "DROP DATABASE app");
    }

    @Test
    void followsOrderOfIndexesNamesAndRows() throws Exception {
        List<String> definitions = new ArrayList<>(List.of("""
                CREATE TABLE tenant (id INT PRIMARY KEY, code INT UNIQUE); INSERT INTO tenant VALUES (1, 1);
                CREATE TABLE by_index (id INT PRIMARY KEY, t INT, CONSTRAINT first FOREIGN KEY (t) REFERENCES tenant (code) ON DELETE SET NULL,
                  CONSTRAINT second FOREIGN KEY (t) REFERENCES tenant (id) ON DELETE CASCADE);
                INSERT INTO by_index VALUES (1, 1);
                CREATE TABLE project (id INT PRIMARY KEY, t INT, n INT, UNIQUE (t, n), FOREIGN KEY (t) REFERENCES tenant (id) ON DELETE CASCADE);
                INSERT INTO project VALUES (1, 1, 2);
                CREATE TABLE task (id INT PRIMARY KEY, t INT, owner INT, viewer INT, FOREIGN KEY (t, owner) REFERENCES project (t, n) ON DELETE CASCADE,
                  FOREIGN KEY (t, viewer) REFERENCES project (t, n) ON DELETE SET NULL)"""));
        List<String> namePairs = List.of("b,a", "c,D", "é,z", "k_2,k_10", "m1,m-b", "€,~");
        for (int index = 0; index < namePairs.size(); index++) {
            String[] names = namePairs.get(index).split(",", -1);
            definitions.add("""
                    CREATE TABLE named%d (id INT PRIMARY KEY, t INT, CONSTRAINT `%s` FOREIGN KEY (t) REFERENCES tenant (id) ON DELETE CASCADE);
                    CREATE TABLE document%1$d (id INT PRIMARY KEY, t INT, CONSTRAINT `%s` FOREIGN KEY (t) REFERENCES tenant (id) ON DELETE SET NULL,
                      FOREIGN KEY (t) REFERENCES named%1$d (id) ON DELETE CASCADE);
                    INSERT INTO named%1$d VALUES (1, 1); INSERT INTO document%1$d VALUES (1, 1)""".formatted(index, names[0], names[1]));
        }

        assertSameTablesAfterWrites(String.join(";", definitions), """
                BEGIN; INSERT INTO project VALUES (2, 1, 1); INSERT INTO task VALUES (1, 1, 1, 2), (2, 1, 2, 1);
                DELETE FROM tenant; COMMIT""");
    }

    @Test
    void followsPaddingOfChar() throws Exception {
        List<String> definitions = new ArrayList<>();
        List<String> writes = new ArrayList<>();
        for (String collation : List.of("utf8mb4_0900_ai_ci", "utf8mb4_general_ci", "latin1_swedish_ci")) {
            for (List<String> types : List.of(List.of("CHAR", "VARCHAR"), List.of("VARCHAR", "CHAR"))) {
                int index = definitions.size();
                definitions.add("""
                        CREATE TABLE depot%d (code %s(5) PRIMARY KEY) COLLATE %s;
                        CREATE TABLE truck%1$d (id INT PRIMARY KEY, depot %s(5),
                          FOREIGN KEY (depot) REFERENCES depot%1$d (code) ON DELETE CASCADE ON UPDATE CASCADE) COLLATE %3$s;
                        INSERT INTO depot%1$d VALUES ('north'), ('south'), ('west'), ('ab'), ('cd   ');
                        INSERT INTO truck%1$d VALUES (1, 'north'), (2, 'south'), (3, 'west'), (4, 'ab   '), (5, 'cd')""".formatted(index, types.get(0), collation, types.get(1)));
                writes.add("""
                        UPDATE depot%1$d SET code = 'süd' WHERE code = 'south';
                        DELETE FROM depot%1$d WHERE code <> 'süd'""".formatted(index));
            }
        }

        assertSameTablesAfterWrites(
                "SET foreign_key_checks = 0;" + String.join(";", definitions), String.join(";", writes));
    }

    /** SHOW CREATE TABLE prints the added index first, but InnoDB has it last. */
    @Test
    void comparesTableIfOrderOfIndexesIsUnknown() throws Exception {
        importAndWrite("""
                CREATE TABLE parent (id INT PRIMARY KEY, a INT UNIQUE, b INT NOT NULL); ALTER TABLE parent ADD UNIQUE (b);
                CREATE TABLE child (id INT PRIMARY KEY, n INT, FOREIGN KEY (n) REFERENCES parent (a) ON DELETE SET NULL,
                  FOREIGN KEY (n) REFERENCES parent (b) ON DELETE CASCADE);
                INSERT INTO parent VALUES (1, 1, 1); INSERT INTO child VALUES (1, 1)""", "DELETE FROM parent");

        assertThat(app.completeImport(SOURCE, "--trust-binlog", "--wait").exitCode())
                .isNotZero();
        assertThat(app.waitForError()).contains("the row (id=1) of table app.child is only on the source");
    }

    @Test
    void refusesPaddingOfRedundantRowFormat() throws Exception {
        createTables("""
                CREATE TABLE parent (code CHAR(2) PRIMARY KEY) ROW_FORMAT=REDUNDANT;
                CREATE TABLE child (code VARCHAR(9) PRIMARY KEY, FOREIGN KEY (code) REFERENCES parent (code) ON UPDATE CASCADE)""");

        assertThat(app.startImport(SOURCE).assertExitCode(3).toString())
                .contains("table parent has ROW_FORMAT=REDUNDANT");
    }

    private void assertSameTablesAfterWrites(String definitions, String writes) throws Exception {
        importAndWrite(definitions, writes);
        app.completeImport(SOURCE, "--trust-binlog", "--wait").assertExitCode(0);
        app.assertSameTables(SOURCE);
    }

    private void importAndWrite(String definitions, String writes) throws Exception {
        createTables(definitions);
        app.startImport(SOURCE, "--wait").assertExitCode(0);
        executeOn(SOURCE, ("USE app;" + writes).split(";", -1));
    }

    private static void createTables(String definitions) throws SQLException {
        executeOn(SOURCE, ("CREATE DATABASE app; USE app;" + definitions).split(";", -1));
    }
}
