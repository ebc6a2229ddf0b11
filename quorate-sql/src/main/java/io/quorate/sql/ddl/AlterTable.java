package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.stored.ExpressionVersions;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnChange;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.InstantScaleChange;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.ColumnConversion;
import io.quorate.schema.value.Temporals;
import io.quorate.store.GroupVersion;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An ALTER TABLE, CREATE INDEX or DROP INDEX statement. */
public record AlterTable(TableName table, TableClauses clauses) implements DdlStatement {
    /** Returns one statement for each clause. A foreign key keeps its implicit index. */
    public List<AlterTable> splitClauses() {
        List<AlterTable> statements = new ArrayList<>();
        for (TableClause clause : clauses.clauses()) {
            List<TableClause> parts = clause instanceof TableClause.AddIndex index && index.implicit()
                    ? List.of(statements.removeLast().clauses.clauses().getFirst(), clause)
                    : List.of(clause);
            statements.add(new AlterTable(table, new TableClauses(parts)));
        }
        return statements;
    }

    /** Returns the name that the table has after the statement. */
    public TableName getTargetName() {
        return clauses.resolveName(table);
    }

    /** Returns the name of a column that the statement adds and that is not generated. */
    public Optional<String> findAddedColumn() {
        return clauses.listAll(TableClause.AddColumn.class).stream()
                .map(TableClause.AddColumn::column)
                .filter(column -> !(column.defaultValue() instanceof DefaultClause.Generation))
                .map(ColumnSpecification::name)
                .findFirst();
    }

    /** Returns whether the statement has ALGORITHM=COPY, FORCE or ENGINE. */
    public boolean forcesRewrite() {
        return clauses.contains(TableClause.ForceRewrite.class) || clauses.contains(TableClause.SetEngine.class);
    }

    /** Predicts the layout, with new expressions of the oldest version. */
    public AlterPlan planChange(TableDefinition source, Instant now, ZoneId zone) {
        return planChange(source, now, zone, ConversionVersion.V2);
    }

    /** Plans a change that raises no scale without a rewrite. */
    public AlterPlan planChange(TableDefinition source, Instant now, ZoneId zone, ConversionVersion expressionVersion) {
        return planChange(source, now, zone, expressionVersion, false);
    }

    /** Plans the change for a group at {@code groupVersion}. */
    public AlterPlan planChange(TableDefinition source, Instant now, ZoneId zone, GroupVersion groupVersion) {
        return planChange(
                source, now, zone, groupVersion.getExpressionVersion(), groupVersion.isAtLeast(GroupVersion.V4));
    }

    /**
     * Applies the statement to {@code source}. The result depends only on the arguments.
     *
     * @param now the value, in existing rows, of an added column with DEFAULT CURRENT_TIMESTAMP
     * @param zone the time zone of TIMESTAMP defaults and of {@code now}
     * @param expressionVersion the version of new generated columns and CHECK constraints
     */
    private AlterPlan planChange(
            TableDefinition source,
            Instant now,
            ZoneId zone,
            ConversionVersion expressionVersion,
            boolean mayRaiseScale) {
        clauses.findOtherEngine().ifPresent(engine -> {
            throw SqlException.unsupported("ENGINE=" + engine);
        });
        Collation collation = clauses.resolveCollation(source.collation());
        List<Column> columns = new ColumnListEditor(source, clauses, collation, zone).editColumns();
        GeneratedColumnRules.checkChange(source, columns);
        IndexListEditor indexEditor = new IndexListEditor(columns, clauses);
        indexEditor.inheritIndexes(source);
        TableValidator.validateColumns(columns);
        TableName name = clauses.resolveName(new TableName(source.database(), source.name()));
        List<IndexDefinition> indexes = indexEditor.addIndexes();
        TableDefinition edited = new TableDefinition(
                source.id(),
                name.database(),
                name.name(),
                RowIdColumn.completeColumns(columns, indexes.getFirst()),
                indexes,
                source.nextColumnId(),
                collation,
                clauses.resolveComment(source.comment()));
        List<Column> completedColumns = TableValidator.completeTable(edited, clauses).columns().stream()
                .map(column -> assignInitialValue(source, RowIdColumn.inheritFormerKey(source, column), now, zone))
                .toList();
        TableDefinition checked = ForeignKeyListEditor.alterKeys(
                source, CheckListEditor.alterChecks(source, edited.withColumns(completedColumns), clauses), clauses);
        TableChange change =
                new TableChange(source, ExpressionVersions.assignVersion(checked, source, expressionVersion));
        TableDefinition target = new TableChange(
                        source, InstantScaleChange.planColumns(change, forcesRewrite(), mayRaiseScale))
                .planTarget(forcesRewrite());
        InnodbNames.checkNewNames(source, target);
        GeneratedColumnRules.checkDefaultOrder(source, target);
        // A table of an earlier release can already have such a key.
        if (TableValidator.hasInvisibleCandidateKey(target) && !TableValidator.hasInvisibleCandidateKey(source)) {
            throw TableValidator.createInvisibleKeyError();
        }
        if (clauses.contains(TableClause.RequireInstant.class) && clauses.contains(TableClause.AddForeignKey.class)) {
            throw new SqlException(
                    ErrorCode.ALTER_ALGORITHM_REASON,
                    "ALGORITHM=INSTANT is not supported. Reason: Adding foreign keys is not instant. Try ALGORITHM=COPY/INPLACE.");
        }
        if (clauses.contains(TableClause.RequireInstant.class)
                && target.indexes().stream().anyMatch(index -> index.keyspaceId() == IndexDefinition.UNASSIGNED)) {
            throw new TableChange(source, target)
                            .findChangedExpressions().generatedColumns().stream()
                                    .anyMatch(Column::isVirtual)
                    ? SqlException.unsupported("computing a VIRTUAL column with ALGORITHM=INSTANT")
                    : new SqlException(
                            ErrorCode.ALTER_ALGORITHM_NOT_SUPPORTED,
                            "ALGORITHM=INSTANT is not supported for this operation. Try ALGORITHM=COPY/INPLACE.");
        }
        return new AlterPlan(target, clauses.getAutoIncrement());
    }

    /** Returns the name that the table has after this statement. */
    public TableName resolveTargetName() {
        return clauses.resolveName(table);
    }

    private static Column assignInitialValue(TableDefinition source, Column column, Instant now, ZoneId zone) {
        if (column.isGenerated()) {
            return column;
        }
        Optional<Column> previous = source.findColumnById(column.id());

        if (previous.isEmpty()) {
            return column.withInitialValue(computeInitialValue(column, now, zone));
        }
        ColumnConversion.checkSupported(previous.get().type(), column.type());
        return new ColumnChange(previous.get(), column).inheritInitialValue();
    }

    private static @Nullable Object computeInitialValue(Column column, Instant now, ZoneId zone) {
        boolean needsZeroDate =
                column.type().kind().isTemporal() && column.type().kind() != TypeKind.TIME;
        return switch (column.defaultValue()) {
            case ColumnDefault.Constant(Object value) -> value;
            case ColumnDefault.CurrentTimestamp() ->
                Coercion.coerce(Temporals.truncateInstant(now, column.type().scale()), column, zone, 0);
            case ColumnDefault.ConstantExpression expression -> expression.value();
            case ColumnDefault.Call call
            when call.function().isConstantInStatement() ->
                Coercion.coerce(call.computeValue(now, zone, column.type()), column, zone, 0);
            // Each node would compute other values for the existing rows.
            case ColumnDefault.Call call ->
                throw SqlException.unsupported("ADD COLUMN with DEFAULT (" + call.toSql()
                        + "); add the column, then use SET DEFAULT and UPDATE");
            case ColumnDefault.AutoIncrement() -> null;
            default -> column.nullable() || needsZeroDate ? null : Coercion.getImplicitDefault(column.type());
        };
    }
}
