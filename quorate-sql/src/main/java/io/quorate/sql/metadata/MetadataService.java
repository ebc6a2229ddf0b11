package io.quorate.sql.metadata;

import io.quorate.language.parse.TokenCursor;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.RowSet;
import io.quorate.sql.api.StatementContext;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers SHOW and DESCRIBE statements, and supplies the system tables to the query planner. Thread-safe. */
public final class MetadataService {
    private final Store store;
    private final DdlService ddlService;

    public MetadataService(Store store, DdlService ddlService) {
        this.store = store;
        this.ddlService = ddlService;
    }

    /** Runs a SHOW or DESCRIBE statement without applying its WHERE clause. */
    public RowSet executeShow(Statement.Show statement, StatementContext context) {
        return applyExecutor(statement, context, ShowExecutor::executeStatement);
    }

    /** Returns the columns that a SHOW or DESCRIBE statement reports when it is prepared. */
    public List<ResultColumn> describeShow(Statement.Show statement, StatementContext context) {
        return applyExecutor(statement, context, ShowExecutor::describeColumns);
    }

    private <T> T applyExecutor(
            Statement.Show statement, StatementContext context, BiFunction<ShowExecutor, Boolean, T> action) {
        String sql = TokenCursor.convertToDefaultMode(statement.text(), context.getLexicalMode());
        return applySystemRows(
                context, rows -> action.apply(new ShowExecutor(sql, rows, ddlService), statement.where() != null));
    }

    /** A consumer of the binary log repeats the DDL after its snapshot's position, so it needs the definitions of that position. */
    private <T> T applySystemRows(StatementContext context, Function<SystemRows, T> action) {
        ReadView snapshot = context.findBinlogSnapshot();
        if (snapshot != null) {
            return action.apply(new SystemRows(store, snapshot, context));
        }
        try (ReadView view = store.openReadView()) {
            return action.apply(new SystemRows(store, view, context));
        }
    }

    public boolean isSystemDatabase(String database) {
        return DatabaseDefinition.isSystemName(database);
    }

    /** Returns the columns of a system table, or null if it does not exist. */
    public @Nullable List<ResultColumn> findColumns(String database, String table) {
        return SystemTables.findTable(database + "." + table)
                .map(SystemTables.SystemTable::columns)
                .orElse(null);
    }

    /**
     * Returns a source that gives the same rows each time. Those that describe the parts of definitions can number millions,
     * so they are computed as they are read. Others are kept in the statement's memory.
     */
    public Supplier<Stream<@Nullable Object[]>> openTable(String database, String table, StatementContext context) {
        SystemTables.SystemTable systemTable =
                SystemTables.findTable(database + "." + table).orElseThrow();
        List<String> names = systemTable.listColumnNames();
        return applySystemRows(context, rows -> {
            List<TableDefinition> tables = rows.view().getCatalog().listTables();
            Function<TableRows, Stream<MetadataRow>> describer = rows.findDefinitionDescriber(systemTable);
            if (describer != null) {
                return () ->
                        MetadataRow.toArrays(tables.stream().map(TableRows::new).flatMap(describer), names, context);
            }
            return MetadataRow.collectArrays(rows.readRows(systemTable, tables), names, context)::stream;
        });
    }
}
