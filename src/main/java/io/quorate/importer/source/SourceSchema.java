package io.quorate.importer.source;

import io.quorate.schema.Collation;
import java.util.List;

/**
 * The tables of a source database.
 *
 * @param gtids what the source had executed before the tables were read, so that any later DDL is in the binary log
 * @param warnings risks that do not prevent an import
 */
public record SourceSchema(
        String database,
        Collation collation,
        String gtids,
        List<Table> tables,
        List<String> warnings,
        boolean jsonAsText) {
    /** {@code statement} is the result of SHOW CREATE TABLE, with exact FLOAT defaults. The numbers are InnoDB's estimates. */
    public record Table(String statement, long rowCount, long rowBytes) {}

    public List<SourceTable> parseTables() {
        return tables.stream()
                .map(table -> new SourceTable(database, table.statement, jsonAsText))
                .toList();
    }

    public long estimateRowCount() {
        return tables.stream().mapToLong(Table::rowCount).sum();
    }
}
