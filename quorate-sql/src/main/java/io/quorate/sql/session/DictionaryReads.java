package io.quorate.sql.session;

import io.quorate.language.parse.LexicalMode;
import io.quorate.language.parse.TokenCursor;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes the metadata statements for which MySQL opens InnoDB tables, such as those of its data dictionary. */
final class DictionaryReads {
    private static final Set<String> IN_MEMORY_SUBJECTS =
            Set.of("CREATE", "ENGINES", "GRANTS", "PROCESSLIST", "STATUS", "VARIABLES");
    private static final Set<String> IN_MEMORY_TABLES =
            Set.of("column_privileges", "engines", "processlist", "table_privileges");

    private DictionaryReads() {}

    static boolean opensTable(Execution execution) {
        return switch (execution.getStatement()) {
            case Statement.Show show -> readsDictionary(show, execution.getLexicalMode());
            case Statement.Explain _ -> execution.admission.namesTable();
            case Statement.Select select ->
                select.from() instanceof TableSource.Named table
                        && isDictionaryView(
                                table.database() != null ? table.database() : execution.getDatabase(), table.name());
            default -> false;
        };
    }

    /** Returns whether MySQL reads InnoDB rows for {@code execution}, the first of its transaction to open a table. */
    static boolean hasReadRows(Execution execution) {
        if (!(execution.getStatement() instanceof Statement.Select select)) {
            return execution.getStatement() instanceof Statement.Show;
        }
        boolean hasConstantCondition = hasNoColumn(select.selection().where()) || hasNoColumn(select.having());
        // MySQL computes this view from a constant.
        boolean readsKeywords =
                select.from() instanceof TableSource.Named table && table.name().equalsIgnoreCase("keywords");
        return execution.session.transactions.hasUsedTable() && !hasConstantCondition && !readsKeywords;
    }

    private static boolean hasNoColumn(@Nullable Node condition) {
        return condition != null && !condition.containsNode(node -> node instanceof Node.ColumnName);
    }

    static boolean isDictionaryView(@Nullable String database, String table) {
        return "information_schema".equalsIgnoreCase(database)
                && !IN_MEMORY_TABLES.contains(table.toLowerCase(Locale.ROOT));
    }

    private static boolean readsDictionary(Statement.Show show, LexicalMode mode) {
        TokenCursor cursor = TokenCursor.of(TokenCursor.convertToDefaultMode(show.text(), mode));
        if (!cursor.readToken().hasText("SHOW")) {
            return true;
        }
        cursor.acceptAny("FULL", "GLOBAL", "LOCAL", "SESSION", "STORAGE");
        return !IN_MEMORY_SUBJECTS.contains(cursor.readToken().text());
    }
}
