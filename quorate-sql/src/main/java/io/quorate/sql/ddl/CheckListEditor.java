package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.stored.ExpressionOwner;
import io.quorate.language.syntax.Node;
import io.quorate.schema.CheckConstraint;
import io.quorate.schema.ConstraintNames;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Applies the CHECK clauses of one statement to a table whose name and columns are final. */
final class CheckListEditor {
    private final TableDefinition table;
    private final TableClauses clauses;
    private final List<CheckConstraint> checks = new ArrayList<>();

    private CheckListEditor(TableDefinition table, TableClauses clauses) {
        this.table = table;
        this.clauses = clauses;
    }

    /** Returns the new {@code table} with the constraints of CREATE TABLE. */
    static TableDefinition createChecks(TableDefinition table, TableClauses clauses) {
        try {
            return new CheckListEditor(table, clauses).addChecks();
        } catch (SqlException e) {
            throw e.getCode() == ErrorCode.UNKNOWN_COLUMN
                    ? new SqlException(ErrorCode.CHECK_UNKNOWN_COLUMN, e.getMessage(), e)
                    : e;
        }
    }

    /** Returns {@code target} with the constraints that ALTER TABLE makes of those of {@code source}. */
    static TableDefinition alterChecks(TableDefinition source, TableDefinition target, TableClauses clauses) {
        CheckListEditor editor = new CheckListEditor(target, clauses);
        editor.inheritChecks(source);
        return editor.addChecks();
    }

    /** Returns whether the constraint {@code name} is a CHECK constraint, or throws error 3939 if several constraints have that name. */
    static boolean isCheck(TableDefinition table, String name) {
        boolean isCheck = table.checks().stream().anyMatch(hasName(name));
        if (Stream.of(
                                isCheck,
                                isUniqueKey(table, name),
                                table.findForeignKey(name).isPresent())
                        .filter(Boolean::booleanValue)
                        .count()
                > 1) {
            throw new SqlException(
                    ErrorCode.AMBIGUOUS_CONSTRAINT,
                    "Table has multiple constraints with the name '" + name
                            + "'. Write CHECK, FOREIGN KEY or KEY instead of CONSTRAINT.");
        }
        return isCheck;
    }

    static SqlException createUnknownConstraintError(String name) {
        return new SqlException(ErrorCode.UNKNOWN_CONSTRAINT, "Constraint '" + name + "' does not exist.");
    }

    private static boolean isUniqueKey(TableDefinition table, String name) {
        return table.findIndex(name).filter(IndexDefinition::unique).isPresent();
    }

    private static Predicate<CheckConstraint> hasName(String name) {
        return check -> check.name().equalsIgnoreCase(name);
    }

    private static CheckConstraint getCheck(List<CheckConstraint> candidates, String name) {
        return candidates.stream()
                .filter(hasName(name))
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        ErrorCode.UNKNOWN_CHECK, "Check constraint '" + name + "' is not found in the table."));
    }

    private void inheritChecks(TableDefinition source) {
        checks.addAll(source.checks());
        clauses.listAll(TableClause.DropCheck.class)
                .forEach(drop -> checks.remove(getCheck(source.checks(), drop.name())));
        clauses.listAll(TableClause.DropConstraint.class).forEach(drop -> checks.removeIf(hasName(drop.name())));
        // A constraint on a single column is dropped with that column.
        checks.removeIf(check -> check.condition().columnIds().size() == 1
                && table.findColumnById(check.condition().columnIds().getFirst())
                        .isEmpty());
        clauses.listAll(TableClause.SetEnforcement.class).forEach(clause -> setEnforcement(source, clause));
        for (CheckConstraint check : checks) {
            GeneratedColumnRules.findRemovedOperand(check.condition(), source, table.columns())
                    .ifPresent(column -> {
                        throw new SqlException(
                                ErrorCode.CHECK_DEPENDENCY,
                                "Check constraint '%s' uses column '%s', hence column cannot be dropped or renamed."
                                        .formatted(check.name(), column.name()));
                    });
        }
        checks.replaceAll(check -> check.followRename(source.name(), table.name()));
    }

    private void setEnforcement(TableDefinition source, TableClause.SetEnforcement clause) {
        if (!clause.namesCheck() && !isCheck(source, clause.name())) {
            throw isUniqueKey(source, clause.name())
                            || source.findForeignKey(clause.name()).isPresent()
                    ? new SqlException(
                            ErrorCode.CONSTRAINT_ALWAYS_ENFORCED,
                            "Altering constraint enforcement is not supported for the key '" + clause.name() + "'.")
                    : createUnknownConstraintError(clause.name());
        }
        CheckConstraint check = getCheck(checks, clause.name());
        checks.set(checks.indexOf(check), new CheckConstraint(check.name(), check.condition(), clause.enforced()));
    }

    private TableDefinition addChecks() {
        long lastNumber = ConstraintNames.findLastNumber(
                CheckConstraint.getNamePrefix(table.name()), checks.stream().map(CheckConstraint::name));
        for (TableClause.AddCheck clause : clauses.listAll(TableClause.AddCheck.class)) {
            String name = clause.name() == null || clause.name().isEmpty()
                    ? CheckConstraint.getNamePrefix(table.name()) + ++lastNumber
                    : clause.name();
            checks.add(new CheckConstraint(name, createCondition(name, clause), clause.enforced()));
        }
        checks.replaceAll(check -> new CheckConstraint(
                check.name(),
                ExpressionOwner.ofCheck(check.name()).resolveExpression(check.condition(), table),
                check.enforced()));
        TableDefinition result = table.withChecks(checks);
        CheckNames.checkAvailable(result, List.of());
        TableValidator.validateExpressionLength(result);
        return result;
    }

    private StoredExpression createCondition(String name, TableClause.AddCheck clause) {
        Node condition = clause.condition();
        if (!condition.isPredicate() && !(condition instanceof Node.InSubquery || condition instanceof Node.Exists)) {
            throw new SqlException(
                    ErrorCode.CHECK_NOT_BOOLEAN,
                    "An expression of non-boolean type specified to a check constraint '" + name + "'.");
        }
        if (clause.columnName() != null
                && condition.containsNode(node -> node instanceof Node.ColumnName column
                        && !column.name().equalsIgnoreCase(clause.columnName()))) {
            throw new SqlException(
                    ErrorCode.CHECK_OTHER_COLUMN, "Column check constraint '" + name + "' references other column.");
        }
        if (condition.containsNode(node -> node instanceof Node.ColumnName column && namesOtherTable(column))) {
            throw SqlException.unsupported("a column of another table in a CHECK constraint");
        }
        return ExpressionOwner.ofCheck(name).createUnresolved(condition);
    }

    private boolean namesOtherTable(Node.ColumnName column) {
        return (column.table() != null && !column.table().equals(table.name()))
                || (column.database() != null && !column.database().equals(table.database()));
    }
}
