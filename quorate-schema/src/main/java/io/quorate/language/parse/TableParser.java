package io.quorate.language.parse;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.schema.IndexDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses table references: names, aliases, index hints, derived tables and joins. */
record TableParser(TokenCursor cursor) {
    private static final String[] JOIN_KEYWORDS = {"JOIN", "INNER", "CROSS", "STRAIGHT_JOIN", "LEFT", "RIGHT", "NATURAL"
    };

    /** Reads a comma-separated list, which is a cross join that binds more weakly than JOIN. */
    TableSource readSources() {
        return cursor.getNesting().readSubtree(() -> {
            TableSource left = readJoins();
            while (cursor.acceptKeywords(",")) {
                left = cursor.getNesting()
                        .addLevel(new TableSource.Join(
                                left, readJoins(), TableSource.JoinKind.INNER, null, List.of(), false, false));
            }
            return left;
        });
    }

    /** Reads {@code [database.]table}, but not a {@code .*} after it. */
    TableSource.Named readName() {
        String first = cursor.readIdentifier();
        boolean qualified = !cursor.peekToken(1).hasText("*") && cursor.acceptKeywords(".");
        String name = qualified ? cursor.readIdentifier() : first;
        cursor.refuseAny("partitioning", "PARTITION");
        return new TableSource.Named(qualified ? first : null, name, name, false, List.of());
    }

    /** Returns {@code table} with the alias that is next, if any. */
    TableSource.Named readAlias(TableSource.Named table) {
        String alias = acceptAlias();
        return new TableSource.Named(
                table.database(), table.name(), requireNonNullElse(alias, table.name()), alias != null, List.of());
    }

    private @Nullable String acceptAlias() {
        return cursor.acceptKeywords("AS") || TokenCursor.isIdentifier(cursor.peekToken(0))
                ? cursor.readIdentifier()
                : null;
    }

    private TableSource readJoins() {
        return cursor.getNesting().readSubtree(() -> {
            TableSource left = readFactor();
            while (cursor.isNextAnyOf(JOIN_KEYWORDS)) {
                left = cursor.getNesting().addLevel(readJoin(left));
            }

            return left;
        });
    }

    private TableSource readJoin(TableSource left) {
        boolean isNatural = cursor.acceptKeywords("NATURAL");
        String keyword = isNatural
                ? cursor.readKeyword("JOIN", "INNER", "LEFT", "RIGHT")
                : cursor.readToken().text();
        boolean outer = keyword.equals("LEFT") || keyword.equals("RIGHT");
        if (!keyword.endsWith("JOIN") && !(outer && cursor.acceptKeywords("OUTER", "JOIN"))) {
            cursor.expectKeywords("JOIN");
        }
        TableSource right = cursor.getNesting().readSubtree(this::readFactor);
        Node condition = isNatural ? null : new ExpressionParser(cursor).acceptClause("ON");
        List<String> usingColumns = condition == null && !isNatural && cursor.acceptKeywords("USING")
                ? cursor.readParenthesizedList(cursor::readIdentifier)
                : List.of();
        if (outer && !isNatural && condition == null && usingColumns.isEmpty()) {
            cursor.refuseAny("nested joins without parentheses", JOIN_KEYWORDS);
            throw cursor.createSyntaxError(cursor.peekToken(0));
        }
        if (left instanceof TableSource.Join && !cursor.peekToken(1).hasText("DUPLICATE")) {
            cursor.refuseAny("nested joins without parentheses", "ON", "USING");
        }
        return new TableSource.Join(
                left,
                right,
                outer ? TableSource.JoinKind.valueOf(keyword) : TableSource.JoinKind.INNER,
                condition,
                usingColumns,
                isNatural,
                keyword.equals("STRAIGHT_JOIN"));
    }

    /** Returns {@code source} with the join order of SELECT STRAIGHT_JOIN. */
    static TableSource fixJoinOrder(TableSource source) {
        return source instanceof TableSource.Join join
                ? new TableSource.Join(
                        fixJoinOrder(join.left()),
                        fixJoinOrder(join.right()),
                        join.kind(),
                        join.condition(),
                        join.usingColumns(),
                        join.isNatural(),
                        true)
                : source;
    }

    private TableSource readFactor() {
        cursor.refuseKeywords("a table reference that starts with", Set.of("JSON_TABLE", "{"));
        QueryParser queries = new QueryParser(cursor);
        boolean isLateral = cursor.acceptKeywords("LATERAL");
        if (isLateral || queries.isSubqueryAt(0)) {
            Statement.Select query = queries.readSubquery();
            String alias = acceptAlias();

            if (alias == null) {
                throw new SqlException(
                        ErrorCode.DERIVED_TABLE_WITHOUT_ALIAS, "Every derived table must have its own alias");
            }
            return cursor.getNesting()
                    .addLevel(new TableSource.Derived(
                            List.of(query),
                            0,
                            alias,
                            readColumnNames(),
                            isLateral ? TableSource.DerivedKind.LATERAL : TableSource.DerivedKind.PLAIN,
                            ""));
        }
        if (cursor.isNextAnyOf("(")) {
            Token first = cursor.peekToken(0);
            TableSource source = cursor.readParenthesized(this::readSources);
            if (source instanceof TableSource.Derived derived && derived.kind() != TableSource.DerivedKind.COMMON) {
                throw cursor.createSyntaxError(first);
            }
            return source;
        }
        TableSource.Named table = readAlias(readName());
        List<TableSource.IndexHint> hints = readHints();
        cursor.refuseAny("TABLESAMPLE", "TABLESAMPLE");
        NamedDefinitions.CommonTable common = cursor.getDefinitions().findTable(table);
        if (common != null) {
            return cursor.getNesting()
                    .addLevel(new TableSource.Derived(
                            List.of(cursor.getDefinitions().readQuery(common)),
                            0,
                            table.alias(),
                            common.columnNames(),
                            TableSource.DerivedKind.COMMON,
                            common.name()));
        }
        return new TableSource.Named(table.database(), table.name(), table.alias(), table.aliased(), hints);
    }

    /** Reads the optional column list of a derived table or a query of WITH. */
    List<String> readColumnNames() {
        return cursor.isNextAnyOf("(") ? cursor.readParenthesizedList(cursor::readIdentifier) : List.of();
    }

    private List<TableSource.IndexHint> readHints() {
        List<TableSource.IndexHint> hints = new ArrayList<>();
        Set<String> kinds = new HashSet<>();
        while (cursor.isNextAnyOf("USE", "FORCE", "IGNORE")) {
            String kind = cursor.readToken().text();
            kinds.add(kind);
            cursor.readKeyword("INDEX", "KEY");
            if (cursor.acceptKeywords("FOR")
                    && !cursor.readKeyword("JOIN", "ORDER", "GROUP").equals("JOIN")) {
                // One index serves the filter, the order and the grouping, so a hint for one applies to all.
                cursor.expectKeywords("BY");
            }
            List<String> names = kind.equals("USE") && cursor.acceptKeywords("(", ")")
                    ? List.of()
                    : cursor.readParenthesizedList(() ->
                            cursor.acceptKeywords("PRIMARY") ? IndexDefinition.PRIMARY_NAME : cursor.readIdentifier());
            hints.add(new TableSource.IndexHint(kind.equals("IGNORE"), names));
        }
        if (kinds.contains("USE") && kinds.contains("FORCE")) {
            throw SqlException.unsupported("USE INDEX together with FORCE INDEX");
        }
        return List.copyOf(hints);
    }
}
