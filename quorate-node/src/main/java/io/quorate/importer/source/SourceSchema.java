package io.quorate.importer.source;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.quorate.schema.Collation;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    /**
     * One table. The numbers are InnoDB's estimates.
     *
     * @param statement the result of SHOW CREATE TABLE, with exact FLOAT defaults
     * @param precedingGtids for a table that was added to a running import, the transactions that its copy replaces
     */
    public record Table(
            String statement,
            long rowCount,
            long rowBytes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String precedingGtids) {
        public Table(String statement, long rowCount, long rowBytes) {
            this(statement, rowCount, rowBytes, null);
        }
    }

    /** Appends the tables and warnings of {@code additions}, so that the index of every table stays. */
    public SourceSchema withAdditions(SourceSchema additions, String precedingGtids) {
        Stream<Table> addedTables = additions.tables.stream()
                .map(table -> new Table(table.statement, table.rowCount, table.rowBytes, precedingGtids));
        return new SourceSchema(
                database,
                collation,
                gtids,
                Stream.concat(tables.stream(), addedTables).toList(),
                Stream.concat(warnings.stream(), additions.warnings.stream())
                        .distinct()
                        .toList(),
                jsonAsText);
    }

    public List<SourceTable> parseTables() {
        return tables.stream()
                .map(table -> new SourceTable(database, table.statement, jsonAsText, table.precedingGtids))
                .toList();
    }

    public long estimateRowCount() {
        return tables.stream().mapToLong(Table::rowCount).sum();
    }
}
