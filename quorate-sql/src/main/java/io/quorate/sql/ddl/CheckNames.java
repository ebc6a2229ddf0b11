package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.CheckConstraint;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The names of CHECK constraints, which are case-insensitive and unique in their database. */
public final class CheckNames {
    private CheckNames() {}

    /** Throws if the name of a constraint of {@code table} is too long, repeated, or used by another of {@code tables}. */
    static void checkAvailable(TableDefinition table, Collection<TableDefinition> tables) {
        if (table.checks().isEmpty()) {
            return;
        }
        Set<String> usedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        tables.stream()
                .filter(other -> other.id() != table.id() && other.database().equals(table.database()))
                .flatMap(other -> other.checks().stream())
                .forEach(check -> usedNames.add(check.name()));
        for (CheckConstraint check : table.checks()) {
            if (!usedNames.add(DdlTokens.checkName(check.name(), "check constraint", ErrorCode.NOT_SUPPORTED))) {
                throw new SqlException(
                        ErrorCode.DUPLICATE_CHECK_NAME, "Duplicate check constraint name '" + check.name() + "'.");
            }
        }
    }

    /** Like {@link #checkAvailable}, for the names that a change from {@code source} to {@code target} introduces. */
    public static void checkNewNames(
            TableDefinition source, TableDefinition target, Collection<TableDefinition> tables) {
        checkAvailable(target.withChecks(new TableChange(source, target).listChecksWithNewNames()), tables);
    }

    /** Returns the highest number in a derived name among {@code checks}, or 0. */
    static long findLastNumber(String tableName, List<CheckConstraint> checks) {
        String prefix = CheckConstraint.getNamePrefix(tableName);
        return checks.stream()
                .map(CheckConstraint::name)
                .filter(name -> name.matches(Pattern.quote(prefix) + "\\d{1,9}"))
                .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
                .max()
                .orElse(0);
    }

    /** Returns {@code table} with a derived name for every constraint, as CREATE TABLE ... LIKE gives them. */
    static TableDefinition deriveAllNames(TableDefinition table) {
        return table.withChecks(IntStream.range(0, table.checks().size())
                .mapToObj(index ->
                        table.checks().get(index).withName(CheckConstraint.getNamePrefix(table.name()) + (index + 1)))
                .toList());
    }
}
