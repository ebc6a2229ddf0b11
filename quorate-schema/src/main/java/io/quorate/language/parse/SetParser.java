package io.quorate.language.parse;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.value.Text;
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
    private Node.VariableScope scope = Node.VariableScope.SESSION;

    SetParser(TokenCursor cursor) {
        this.cursor = cursor;
    }

    Statement readSet() {
        cursor.refuseKeywords("SET", UNSUPPORTED_FORMS);
        if (cursor.acceptKeywords("TRANSACTION")) {
            return readCharacteristics();
        }
        if (cursor.isNextAnyOf("GLOBAL", "SESSION", "LOCAL")
                && cursor.peekToken(1).hasText("TRANSACTION")) {
            readScopedCharacteristics();
        } else {
            do {
                readAssignment();
            } while (cursor.acceptKeywords(","));
        }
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

    private void readScopedCharacteristics() {
        acceptScope();
        cursor.expectKeywords("TRANSACTION");
        Statement.SetNextTransaction characteristics = readCharacteristics();
        if (characteristics.isolation() != null) {
            addAssignment("transaction_isolation", Node.Literal.of(Text.of(characteristics.isolation())));
        }
        if (characteristics.readOnly() != null) {
            addAssignment("transaction_read_only", Node.Literal.of(characteristics.readOnly() ? 1L : 0L));
        }
    }

    private void readAssignment() {
        cursor.refuseKeywords("SET", UNSUPPORTED_FORMS);
        if (cursor.acceptKeywords("NAMES")) {
            readNames();
        } else if (CollationNames.acceptCharacterSetKeyword(cursor)) {
            readClientCharacterSet();
            addAssignment(
                    "character_set_connection",
                    new Node.SystemVariable("character_set_database", Node.VariableScope.SESSION));
        } else {
            readVariableAssignment();
        }
    }

    private boolean acceptScope() {
        boolean accepted = cursor.isNextAnyOf("GLOBAL", "SESSION", "LOCAL");
        if (accepted) {
            scope = cursor.readToken().hasText("GLOBAL") ? Node.VariableScope.GLOBAL : Node.VariableScope.SESSION;
        }
        return accepted;
    }

    private void readNames() {
        boolean isDefault = cursor.isNextAnyOf("DEFAULT");
        CharacterSet characterSet = readClientCharacterSet();
        Collation collation = !isDefault && cursor.acceptKeywords("COLLATE")
                ? CollationNames.readCollation(cursor)
                : characterSet.getDefaultCollation();
        characterSet.checkCollation(collation);
        addAssignment("collation_connection", Node.Literal.ofText(collation.getSqlName()));
    }

    private CharacterSet readClientCharacterSet() {
        CharacterSet characterSet =
                cursor.acceptKeywords("DEFAULT") ? CharacterSet.UTF8MB4 : CollationNames.readCharacterSet(cursor);
        Node name = Node.Literal.ofText(characterSet.getSqlName());
        addAssignment("character_set_client", name);
        addAssignment("character_set_results", name);
        return characterSet;
    }

    private void readVariableAssignment() {
        boolean scoped = acceptScope();
        if (cursor.peekToken(1).hasText(".")) {
            throw SqlException.unsupported("variables of components and key caches");
        }
        Node target = !scoped && cursor.peekToken(0).type() == TokenType.VARIABLE
                ? (Node) requireNonNull(cursor.readToken().value())
                : new Node.SystemVariable(cursor.readIdentifier().toLowerCase(Locale.ROOT), scope);
        if (!cursor.acceptKeywords(":=")) {
            cursor.expectKeywords("=");
        }
        Token value = cursor.peekToken(0);
        boolean singleToken = cursor.peekToken(1).type() == TokenType.END
                || cursor.peekToken(1).hasText(",");
        boolean isName = target instanceof Node.SystemVariable
                && singleToken
                && (TokenCursor.isIdentifier(value)
                        || List.of("ON", "BINARY", "DEFAULT", "SYSTEM", "ALL", "ROW")
                                .contains(value.text()));
        assignments.add(
                new Statement.Assignment(target, isName ? readName() : new ExpressionParser(cursor).readExpression()));
    }

    private Node readName() {
        return cursor.acceptKeywords("DEFAULT")
                ? new Node.Default()
                : Node.Literal.of(Text.of(cursor.readName("ON", "BINARY", "SYSTEM", "ALL", "ROW")));
    }

    private Statement.SetNextTransaction readCharacteristics() {
        String isolation = null;
        Boolean readOnly = null;
        do {
            if (isolation == null && cursor.acceptKeywords("ISOLATION", "LEVEL")) {
                isolation = Stream.of("REPEATABLE-READ", "READ-COMMITTED", "READ-UNCOMMITTED", "SERIALIZABLE")
                        .filter(level -> cursor.acceptKeywords(level.split("-")))
                        .findFirst()
                        .orElseThrow(() -> cursor.createSyntaxError(cursor.peekToken(0)));
            } else if (readOnly == null) {
                readOnly = readAccessMode();
            } else {
                throw cursor.createSyntaxError(cursor.peekToken(0));
            }
        } while (cursor.acceptKeywords(","));
        return new Statement.SetNextTransaction(isolation, readOnly);
    }

    private void addAssignment(String variableName, Node value) {
        assignments.add(new Statement.Assignment(new Node.SystemVariable(variableName, scope), value));
    }
}
