package io.quorate.cli.common;

import io.quorate.base.SqlException;
import io.quorate.cluster.admin.migration.LossClassifier;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.AlterTable;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.sql.ddl.TableClause;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** Classifies a statement with this release's parser. The group reports an invalid statement itself. */
public final class SqlLossClassifier implements LossClassifier {
    @Override
    public Optional<String> findLossyColumn(
            String database, String statement, BinaryOperator<String> definitionReader) {
        return parseStatement(database, statement)
                .filter(SqlLossClassifier::changesColumnType)
                .flatMap(alter -> findLossyConversion(
                        alter,
                        definitionReader.apply(
                                alter.table().database(), alter.table().name())));
    }

    @Override
    public Optional<String> findAddedColumn(String database, String statement) {
        return parseStatement(database, statement).flatMap(AlterTable::findAddedColumn);
    }

    private static Optional<AlterTable> parseStatement(String database, String statement) {
        try {
            return Optional.of(DdlParser.parseAlterTable(statement.strip(), database));
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    private static boolean changesColumnType(AlterTable alter) {
        return alter.clauses().clauses().stream()
                .anyMatch(clause ->
                        clause instanceof TableClause.ChangeColumn || clause instanceof TableClause.ConvertColumns);
    }

    private static Optional<String> findLossyConversion(AlterTable alter, String definition) {
        try {
            TableDefinition source = ((CreateTable)
                            DdlParser.parseStatement(definition, alter.table().database()))
                    .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
            TableDefinition target =
                    alter.planChange(source, Instant.now(), ZoneOffset.UTC).target();
            return new TableChange(source, target)
                    .findLossyColumn(ZoneOffset.UTC)
                    .map(Column::name);
        } catch (SqlException _) {
            return Optional.empty();
        }
    }
}
