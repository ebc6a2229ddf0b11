package io.quorate.node.archive;

import io.quorate.schema.CheckConstraint;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Adapts the constraints of a table that is restored beside the live one, and reports each difference. */
final class RestoredConstraints {
    private RestoredConstraints() {}

    /** {@code table} has its new name. */
    static TableDefinition adaptConstraints(TableDefinition table, Catalog catalog, Consumer<String> warnings) {
        // A kept key would refer to parents of another time, and restrict or cascade the changes of the live tables.
        table.foreignKeys().forEach(key -> warnings.accept("the restored table omits " + key.toQualifiedSql(table)));
        return renameChecks(table.withForeignKeys(List.of()), catalog, warnings);
    }

    private static TableDefinition renameChecks(TableDefinition table, Catalog catalog, Consumer<String> warnings) {
        // The name of a constraint is unique in its database, whatever its case.
        Set<String> usedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        catalog.listTables(table.database())
                .forEach(other -> other.checks().forEach(check -> usedNames.add(check.name())));
        Set<String> reservedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        reservedNames.addAll(usedNames);
        table.checks().forEach(check -> reservedNames.add(check.name()));
        List<CheckConstraint> checks = new ArrayList<>(table.checks());
        checks.replaceAll(check -> {
            if (!usedNames.contains(check.name())) {
                return check;
            }
            String name = IntStream.iterate(1, number -> number + 1)
                    .mapToObj(number -> CheckConstraint.getNamePrefix(table.name()) + number)
                    .filter(candidate -> !reservedNames.contains(candidate))
                    .findFirst()
                    .orElseThrow();
            reservedNames.add(name);
            warnings.accept("CHECK constraint %s is named %s, because the database has one of that name"
                    .formatted(check.name(), name));
            return check.withName(name);
        });
        return table.withChecks(checks);
    }
}
