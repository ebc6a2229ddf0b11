package io.quorate.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Random transactions on carts and their children. A transaction locks a cart before it changes the cart's children, so
 * a statement that waits for the cart must see those changes. Generated ids are never read, because a wait can change them.
 */
record CartWorkload(Random random) {
    static final int CART_COUNT = 5;

    static final List<String> SCHEMA = List.of(
            "CREATE TABLE carts (id INT PRIMARY KEY, code INT UNIQUE, total INT NOT NULL)",
            """
            CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, cart_id INT NOT NULL, label INT UNIQUE, amount INT NOT NULL,
              FOREIGN KEY (cart_id) REFERENCES carts (id) ON DELETE CASCADE)""",
            "CREATE TABLE notes (id INT PRIMARY KEY, cart_id INT NOT NULL, amount INT NOT NULL)");

    static final List<String> FINAL_QUERIES = List.of(
            "SELECT * FROM carts ORDER BY id",
            "SELECT cart_id, label, amount FROM items ORDER BY label",
            "SELECT * FROM notes ORDER BY id");

    /** In each template, {child} is a child table, {cart} a cart's id, {key} a key of one of its children, and {n} a number. */
    private static final List<String> CART_LOCKS = List.of(
            "SELECT total FROM carts WHERE id = {cart} FOR UPDATE",
            "SELECT total FROM carts WHERE code = {cart} FOR UPDATE",
            "UPDATE carts SET total = total + {n} WHERE id = {cart}");

    private static final List<String> CHILD_WRITES = List.of(
            "INSERT INTO items (cart_id, label, amount) VALUES ({cart}, {key}, {n})",
            "INSERT INTO items (cart_id, label, amount) VALUES ({cart}, {key}, {n}) ON DUPLICATE KEY UPDATE amount = amount + {n}",
            "DELETE FROM items WHERE label = {key}",
            "UPDATE items SET amount = {n} WHERE label = {key}",
            "INSERT INTO notes VALUES ({key}, {cart}, {n})",
            "REPLACE INTO notes VALUES ({key}, {cart}, {n})",
            "DELETE FROM notes WHERE id = {key}",
            "UPDATE carts SET total = total + {n} WHERE code = {cart}");

    private static final String SUM = "(SELECT COALESCE(SUM(amount), 0) FROM {child} WHERE cart_id = carts.id)";
    private static final String HAS_CHILD = "EXISTS (SELECT 1 FROM {child} WHERE cart_id = carts.id)";

    private static final List<String> OTHER_STATEMENTS = List.of(
            "UPDATE carts SET total = " + SUM + " WHERE id = {cart}",
            "UPDATE carts SET total = " + SUM + " WHERE code = {cart}",
            "UPDATE carts SET total = " + SUM,
            "UPDATE carts SET total = -{n} WHERE NOT " + HAS_CHILD,
            "UPDATE carts SET total = total + {n} WHERE id IN (SELECT cart_id FROM {child}) OR total > 20",
            "UPDATE carts SET total = total + {n} WHERE total < " + SUM + " ORDER BY total, id LIMIT 3",
            "UPDATE carts LEFT JOIN {child} child ON cart_id = carts.id SET total = -{n} WHERE child.id IS NULL",
            "UPDATE carts JOIN (SELECT cart_id, SUM(amount) sum FROM {child} GROUP BY cart_id) sums ON cart_id = id SET total = sum",
            "DELETE FROM carts WHERE id > 1 AND NOT " + HAS_CHILD + " ORDER BY total, id LIMIT 2",
            "DELETE FROM carts WHERE id > 1 AND id NOT IN (SELECT cart_id FROM {child}) ORDER BY id LIMIT 9",
            "DELETE carts FROM carts LEFT JOIN {child} child ON cart_id = carts.id WHERE carts.id > 1 AND child.id IS NULL",
            "INSERT INTO carts VALUES ({cart}, {cart}, 0) ON DUPLICATE KEY UPDATE total = " + SUM,
            "INSERT INTO items (cart_id, label, amount) VALUES ({cart}, {key}, {n}) ON DUPLICATE KEY UPDATE amount = {n}",
            "INSERT IGNORE INTO items (cart_id, label, amount) VALUES ({cart}, {key}, {n})",
            "SELECT total, " + SUM + " FROM carts WHERE id = {cart} FOR UPDATE",
            "SELECT id, total, " + SUM + " FROM carts ORDER BY id FOR SHARE",
            "SELECT carts.id, total, amount FROM carts LEFT JOIN {child} ON cart_id = carts.id ORDER BY 1, 3 FOR UPDATE OF carts",
            "SELECT carts.id, total, amount FROM carts LEFT JOIN {child} ON cart_id = carts.id ORDER BY 1, 3 FOR SHARE",
            "SELECT id FROM carts WHERE id IN (0, {cart}) AND EXISTS (SELECT 1 FROM {child} WHERE cart_id = carts.id FOR UPDATE) FOR UPDATE",
            "SELECT COUNT(*), SUM(amount) FROM {child}");

    List<String> generateRows() {
        List<String> statements = new ArrayList<>(List.of("DELETE FROM carts", "DELETE FROM notes"));
        for (int cartId = 1; cartId <= CART_COUNT; cartId++) {
            statements.add(fillTemplate("INSERT INTO carts VALUES ({cart}, {cart}, {n})", cartId));
            if (cartId == 1 || random.nextBoolean()) {
                statements.add(fillTemplate(CHILD_WRITES.getFirst(), cartId));
            }
            if (random.nextBoolean()) {
                statements.add(fillTemplate("INSERT INTO notes VALUES ({key}, {cart}, {n})", cartId));
            }
        }
        return statements;
    }

    /** Returns a transaction that changes one cart and its children. */
    List<String> generateCartTransaction(int cartId) {
        List<String> statements = new ArrayList<>(List.of("BEGIN", fillTemplate(chooseFrom(CART_LOCKS), cartId)));
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            statements.add(fillTemplate(chooseFrom(CHILD_WRITES), cartId));
        }
        statements.add(random.nextInt(5) == 0 ? "ROLLBACK" : "COMMIT");
        return statements;
    }

    /** Returns writes under LOCK TABLES, which locks the table of items only implicitly. */
    List<String> generateLockedWrites(int cartId) {
        return List.of(
                "LOCK TABLES carts WRITE, notes WRITE",
                fillTemplate("DELETE FROM carts WHERE id = {cart}", cartId),
                fillTemplate("REPLACE INTO notes VALUES ({key}, {cart}, {n})", cartId),
                fillTemplate("DELETE FROM carts WHERE id = {cart}", 1 + random.nextInt(CART_COUNT)),
                random.nextBoolean() ? "UNLOCK TABLES" : "BEGIN",
                "COMMIT");
    }

    /** Returns a statement on one or all carts, alone or in a transaction that then reads its snapshot. */
    List<String> generateOtherTransaction(int cartId) {
        String statement = fillTemplate(chooseFrom(OTHER_STATEMENTS), cartId);
        return random.nextBoolean()
                ? List.of(statement)
                : List.of("BEGIN", statement, chooseFrom(FINAL_QUERIES), "COMMIT");
    }

    private String fillTemplate(String template, int cartId) {
        return template.replace("{child}", random.nextBoolean() ? "items" : "notes")
                .replace("{cart}", String.valueOf(cartId))
                .replace("{key}", String.valueOf(10 * cartId + random.nextInt(2)))
                .replace("{n}", String.valueOf(1 + random.nextInt(9)));
    }

    private String chooseFrom(List<String> templates) {
        return templates.get(random.nextInt(templates.size()));
    }
}
