package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tables that LOCK TABLES locks because of foreign keys. */
class ImplicitTableLockTest extends EngineTestBase {
    @BeforeEach
    void createTables() {
        engine.raiseGroupVersion();
        first.executeAll(
                "CREATE TABLE shops (id INT PRIMARY KEY)",
                "CREATE TABLE orders (id INT PRIMARY KEY, shop_id INT, FOREIGN KEY (shop_id) REFERENCES shops (id))",
                "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
                "CREATE TABLE parts (id INT PRIMARY KEY, item_id INT, FOREIGN KEY (item_id) REFERENCES items (id) ON DELETE SET NULL)",
                "CREATE TABLE bills (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id))",
                "INSERT INTO orders VALUES (1, NULL), (2, NULL)",
                "INSERT INTO items VALUES (1, 1), (2, 2)");
    }

    @ParameterizedTest
    @CsvSource({
        "SELECT COUNT(*) FROM items, 0",
        "SELECT COUNT(*) FROM parts, 0",
        "LOCK TABLES items WRITE, ok 0",
        "INSERT INTO shops VALUES (1), ok 1",
        "DELETE FROM bills, ok 0"
    })
    void holdsStatementOnRelatedTable(String statement, String expected) {
        first.executeAll("LOCK TABLES orders WRITE", "DELETE FROM orders WHERE id = 1");
        var waiting = second.startStatement(statement);
        waitForState(2, "Waiting for table metadata lock; blocked by 1");

        first.executeAll("DELETE FROM orders WHERE id = 2", "UNLOCK TABLES");

        assertThat(getSummary(waiting)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "orders WRITE, SELECT COUNT(*) FROM shops, 0",
        "orders WRITE, SELECT COUNT(*) FROM bills, 0",
        "orders READ, DELETE FROM parts, ok 0",
        "bills WRITE, SELECT COUNT(*) FROM items, 2"
    })
    void admitsOtherStatement(String lock, String statement, String expected) {
        first.executeAll("LOCK TABLES " + lock);

        assertThat(second.execute(statement)).isEqualTo(expected);
    }

    @Test
    void cascadesToTableThatIsNamedForReading() {
        first.executeAll("SET autocommit = 0", "LOCK TABLES orders WRITE, items READ", "SELECT * FROM items FOR SHARE");

        assertThat(first.execute("DELETE FROM orders")).isEqualTo("ok 2");
        assertThat(first.execute("SELECT COUNT(*) FROM items")).isEqualTo("0");
        assertThat(first.execute("DELETE FROM items")).isEqualTo("error 1099");
        assertThat(first.execute("SELECT * FROM parts")).isEqualTo("error 1100");
    }
}
