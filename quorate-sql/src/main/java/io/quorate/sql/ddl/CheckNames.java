package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.CheckConstraint;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The names of CHECK constraints and foreign keys, which are case-insensitive and, for each kind, unique in their database. */
public final class CheckNames {
    private CheckNames() {}

    /** Throws if the name of a constraint of {@code table} is too long, repeated, or used by another of {@code tables}. */
    static void checkAvailable(TableDefinition table, Collection<TableDefinition> tables) {
        checkNames(
                table,
                tables,
                each -> each.checks().stream().map(CheckConstraint::name),
                "check constraint",
                ErrorCode.DUPLICATE_CHECK_NAME);
        checkNames(
                table,
                tables,
                each -> each.foreignKeys().stream().map(ForeignKey::name),
                "foreign key constraint",
                ErrorCode.DUPLICATE_FOREIGN_KEY_NAME);
    }

    private static void checkNames(
            TableDefinition table,
            Collection<TableDefinition> tables,
            Function<TableDefinition, Stream<String>> nameReader,
            String kind,
            ErrorCode duplicateCode) {
        List<String> names = nameReader.apply(table).toList();
        if (names.isEmpty()) {
            return;
        }
        Set<String> usedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        tables.stream()
                .filter(other -> other.id() != table.id() && other.database().equals(table.database()))
                .flatMap(nameReader)
                .forEach(usedNames::add);
        for (String name : names) {
            if (!usedNames.add(DdlTokens.checkName(name, kind, ErrorCode.NOT_SUPPORTED))) {
                throw new SqlException(
                        duplicateCode,
                        "Duplicate %s name '%s'%s"
                                .formatted(kind, name, duplicateCode == ErrorCode.DUPLICATE_CHECK_NAME ? "." : ""));
            }
        }
    }

    /** Like {@link #checkAvailable}, for the names that a change from {@code source} to {@code target} introduces. */
    public static void checkNewNames(
            TableDefinition source, TableDefinition target, Collection<TableDefinition> tables) {
        TableChange change = new TableChange(source, target);
        checkAvailable(
                target.withChecks(change.listChecksWithNewNames())
                        .withForeignKeys(change.listForeignKeysWithNewNames()),
                tables);
    }

    /** Returns {@code table} with a derived name for every constraint, as CREATE TABLE ... LIKE gives them. */
    static TableDefinition deriveAllNames(TableDefinition table) {
        return table.withChecks(IntStream.range(0, table.checks().size())
                .mapToObj(index ->
                        table.checks().get(index).withName(CheckConstraint.getNamePrefix(table.name()) + (index + 1)))
                .toList());
    }
}
