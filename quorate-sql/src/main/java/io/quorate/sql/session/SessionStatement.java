package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.StatementWalker;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A prepared statement, which is parsed by the statement that first needs it. One thread at a time uses it. */
final class SessionStatement implements PreparedStatement {
    /** The response to COM_STMT_PREPARE has the count in two bytes, and drivers refuse wider text results too. */
    private static final int MAX_COLUMN_COUNT = 0xFFFF;

    private final StatementResolver resolver;
    private final Source source;
    private @Nullable CachedStatement statement;
    private List<ResultColumn> columns = List.of();
    private int parameterCount;

    SessionStatement(StatementResolver resolver, Source source, int parameterCount) {
        this.resolver = resolver;
        this.source = source;
        this.parameterCount = parameterCount;
    }

    /** Returns an execution with {@code parameters}, or with NULL for each if that is null. */
    Invocation createInvocation(@Nullable Object @Nullable [] parameters, StatementRunner runner) {
        if (statement == null) {
            CachedStatement parsed = resolver.resolvePrepared(source, runner);
            parameterCount = parsed.getParsed().parameterCount();
            if (parameterCount > SqlLimits.MAX_PARAMETER_COUNT) {
                throw new SqlException(
                        ErrorCode.TOO_MANY_PLACEHOLDERS,
                        "Prepared statement contains " + parameterCount + " placeholders, and the limit is "
                                + SqlLimits.MAX_PARAMETER_COUNT);
            }
            statement = resolver.cache().retainStatement(parsed);
        }
        return new Invocation(
                statement, parameters == null ? new Object[parameterCount] : parameters, List.of(), source);
    }

    /** Plans the statement without running it, to check it and to find its result columns. */
    Outcome describeColumns(Execution execution) {
        if (execution.getStatement() instanceof Statement.DataStatement syntax) {
            execution.admission.admitPreparation();
            if (execution.getPlan(syntax).root() instanceof QueryPlan query) {
                columns = query.columns();
                if (syntax instanceof Statement.Select select
                        && StatementWalker.selectsNode(select, Node.Parameter.class::isInstance)) {
                    adoptIntegerSignedness(select, execution);
                }
            }
        } else if (execution.getStatement() instanceof Statement.Show show) {
            execution.runner.confirmQuery();
            columns = execution.session.services.metadata.describeShow(show, execution);
        }
        checkColumnCount(columns);
        return Outcome.OK;
    }

    /**
     * Connector/J decodes each integer with the signedness that its column had at PREPARE. For {@code u + ?}, that must be
     * the signedness with an integer parameter, and not with NULL.
     */
    private void adoptIntegerSignedness(Statement.Select select, Execution execution) {
        @Nullable Object[] parameters = execution.invocation.parameters();
        Arrays.fill(parameters, 1L);
        try {
            List<ResultColumn> integerColumns =
                    ((QueryPlan) execution.getPlan(select).root()).columns();
            List<ResultColumn> merged = new ArrayList<>(columns);
            for (int index = 0; index < merged.size(); index++) {
                ResultColumn column = integerColumns.get(index);
                if (column.type().kind().isInteger()
                        && column.type().unsigned() != merged.get(index).type().unsigned()) {
                    merged.set(index, column);
                }
            }
            columns = List.copyOf(merged);
        } catch (SqlException e) {
            // Any other error means only that some parameter cannot be an integer.
            if (e.getCode() == ErrorCode.QUERY_INTERRUPTED || e.getCode() == ErrorCode.OUT_OF_RESOURCES) {
                throw e;
            }
        } finally {
            Arrays.fill(parameters, null);
        }
    }

    static void checkColumnCount(List<ResultColumn> columns) {
        if (columns.size() > MAX_COLUMN_COUNT) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "The statement has too many result columns: column_count=%d, limit=%d"
                            .formatted(columns.size(), MAX_COLUMN_COUNT));
        }
    }

    @Override
    public Source getSource() {
        return source;
    }

    @Override
    public int getParameterCount() {
        return parameterCount;
    }

    @Override
    public List<ResultColumn> getColumns() {
        return columns;
    }

    @Override
    public void close() {
        if (statement != null) {
            resolver.cache().releaseStatement(statement);
        }
    }
}
