package io.quorate.sql.ddl;

import io.quorate.language.stored.ExpressionOwner;
import io.quorate.schema.Collation;
import io.quorate.schema.IndexDefinition;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** The clauses of one statement, in order. */
public record TableClauses(List<TableClause> clauses) {
    <T extends TableClause> List<T> listAll(Class<T> type) {
        return clauses.stream().filter(type::isInstance).map(type::cast).toList();
    }

    boolean contains(Class<? extends TableClause> type) {
        return clauses.stream().anyMatch(type::isInstance);
    }

    /** Throws the errors that MySQL finds in its parser, before the implicit commit. */
    void checkDeclarations(ZoneId zone) {
        listAll(TableClause.ColumnClause.class)
                .forEach(clause -> clause.column().checkDeclaration(zone));
        for (TableClause.AddIndex index : listAll(TableClause.AddIndex.class)) {
            if (IndexDefinition.PRIMARY_NAME.equals(index.name()) && !index.visible()) {
                throw TableValidator.createInvisibleKeyError();
            }
        }
        listAll(TableClause.AddCheck.class).forEach(check -> ExpressionOwner.checkParsable(check.condition()));
        resolveCollation(Collation.DEFAULT);
    }

    Collation resolveCollation(Collation inherited) {
        CollationClause merged = CollationClause.NONE;
        for (TableClause clause : clauses) {
            if (clause instanceof TableClause.SetCollation(CollationClause option)) {
                merged = merged.mergeWith(option);
            } else if (clause instanceof TableClause.ConvertColumns(CollationClause conversion)) {
                // A conversion replaces an earlier collation, but not its character set.
                conversion.resolveCollation(inherited);
                merged = merged.equals(CollationClause.NONE)
                        ? conversion
                        : CollationClause.of(merged.resolveCollation(inherited).getCharacterSet())
                                .mergeWith(conversion);
            }
        }
        return merged.resolveCollation(inherited);
    }

    /** Returns the collation that CONVERT TO gives the columns. A later option can give the table another. */
    Optional<Collation> findConversionCollation() {
        return findLast(TableClause.ConvertColumns.class)
                .map(clause -> clause.collation().resolveCollation(Collation.DEFAULT));
    }

    TableName resolveName(TableName inherited) {
        return findLast(TableClause.RenameTable.class)
                .map(TableClause.RenameTable::target)
                .orElse(inherited);
    }

    String resolveComment(String inherited) {
        return findLast(TableClause.SetComment.class)
                .map(TableClause.SetComment::comment)
                .orElse(inherited);
    }

    /** Returns the engine that the statement names, unless that is InnoDB. */
    Optional<String> findOtherEngine() {
        return findLast(TableClause.SetEngine.class)
                .map(TableClause.SetEngine::name)
                .filter(name -> !name.equalsIgnoreCase("InnoDB"));
    }

    /** Returns the value of the AUTO_INCREMENT option, in which 0 means 1, or 0 without that option. */
    public long getAutoIncrement() {
        return findLast(TableClause.SetAutoIncrement.class)
                .map(clause -> clause.nextValue() == 0 ? 1 : clause.nextValue())
                .orElse(0L);
    }

    private <T extends TableClause> Optional<T> findLast(Class<T> type) {
        return listAll(type).reversed().stream().findFirst();
    }
}
