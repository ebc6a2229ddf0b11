package io.quorate.sql.parse;

import static java.util.Objects.requireNonNull;

import io.quorate.schema.SqlException;
import io.quorate.schema.value.Text;
import io.quorate.sql.syntax.Node;
import io.quorate.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Parses the forms of SET. NAMES, CHARACTER SET and SESSION TRANSACTION become assignments to variables. */
final class SetParser {
    private static final Set<String> UNSUPPORTED_FORMS =
            ReservedWords.splitWords("PASSWORD ROLE DEFAULT RESOURCE PERSIST PERSIST_ONLY");

    private final TokenCursor cursor;
    private final List<Statement.Assignment> assignments = new ArrayList<>();
    private boolean global;

    SetParser(TokenCursor cursor) {
        this.cursor = cursor;
    }

    Statement readSet() {
        if (UNSUPPORTED_FORMS.contains(cursor.peekToken(0).text())) {
            throw SqlException.unsupported("SET " + cursor.peekToken(0).text());
        }
        if (cursor.acceptKeywords("TRANSACTION")) {
            return readCharacteristics();
        }
        do {
            readAssignment();
        } while (cursor.acceptKeywords(","));
        return new Statement.SetVariables(assignments);
    }

    /** Reads READ ONLY or READ WRITE, and returns whether it was the former. */
    boolean readAccessMode() {
        if (cursor.acceptKeywords("READ", "ONLY")) {
            return true;
        }
        cursor.expectKeywords("READ", "WRITE");
        return false;
    }

    private void readAssignment() {
        global = cursor.acceptKeywords("GLOBAL") || (!cursor.acceptAny("SESSION", "LOCAL") && global);
        if (cursor.acceptKeywords("TRANSACTION")) {
            Statement.SetNextTransaction characteristics = readCharacteristics();
            if (characteristics.isolation() != null) {
                addAssignment("transaction_isolation", Node.Literal.of(Text.of(characteristics.isolation())));
            }
            if (characteristics.readOnly() != null) {
                addAssignment("transaction_read_only", Node.Literal.of(characteristics.readOnly() ? 1L : 0L));
            }
        } else if (cursor.acceptKeywords("NAMES")) {
            addAssignment("character_set_connection", readClientCharacterSet());
            if (cursor.acceptKeywords("COLLATE") && !cursor.acceptKeywords("DEFAULT")) {
                addAssignment("collation_connection", readName());
            }
        } else if (cursor.acceptKeywords("CHARACTER", "SET") || cursor.acceptKeywords("CHARSET")) {
            readClientCharacterSet();
            addAssignment("character_set_connection", new Node.SystemVariable("character_set_database", false));
        } else {
            readVariableAssignment();
        }
    }

    private Node readClientCharacterSet() {
        Node name = readName();
        addAssignment("character_set_client", name);
        addAssignment("character_set_results", name);
        return name;
    }

    private void readVariableAssignment() {
        Node target = cursor.peekToken(0).type() == TokenType.VARIABLE
                ? (Node) requireNonNull(cursor.readToken().value())
                : new Node.SystemVariable(cursor.readIdentifier().toLowerCase(Locale.ROOT), global);
        if (!cursor.acceptKeywords(":=")) {
            cursor.expectKeywords("=");
        }
        Token value = cursor.peekToken(0);
        boolean singleToken = cursor.peekToken(1).type() == TokenType.END
                || cursor.peekToken(1).hasText(",");
        boolean isName = target instanceof Node.SystemVariable
                && singleToken
                && (TokenCursor.isIdentifier(value)
                        || List.of("ON", "BINARY", "DEFAULT", "SYSTEM").contains(value.text()));
        assignments.add(
                new Statement.Assignment(target, isName ? readName() : DataStatementParser.parseExpression(cursor)));
    }

    private Node readName() {
        return cursor.acceptKeywords("DEFAULT") ? new Node.Default() : Node.Literal.of(Text.of(cursor.readName()));
    }

    private Statement.SetNextTransaction readCharacteristics() {
        String isolation = null;
        Boolean readOnly = null;
        do {
            if (cursor.acceptKeywords("ISOLATION", "LEVEL")) {
                isolation = Stream.of("REPEATABLE-READ", "READ-COMMITTED", "READ-UNCOMMITTED", "SERIALIZABLE")
                        .filter(level -> cursor.acceptKeywords(level.split("-")))
                        .findFirst()
                        .orElseThrow(() -> cursor.createSyntaxError(cursor.peekToken(0)));
            } else {
                readOnly = readAccessMode();
            }
        } while (cursor.acceptKeywords(","));
        return new Statement.SetNextTransaction(isolation, readOnly);
    }

    private void addAssignment(String variableName, Node value) {
        assignments.add(new Statement.Assignment(new Node.SystemVariable(variableName, global), value));
    }
}
