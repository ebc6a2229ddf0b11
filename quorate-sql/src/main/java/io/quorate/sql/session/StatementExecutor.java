package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.language.expression.ClientText;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.parse.StatementText;
import io.quorate.language.parse.TokenCursor;
import io.quorate.language.runtime.Role;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.RowSet;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.Explanation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Dispatches one attempt by the kind of its statement, and runs the statements that have no plan. */
final class StatementExecutor {
    private final StatementRunner runner;
    private final Execution execution;
    private final SqlSession session;
    private final SessionTransactions transactions;

    StatementExecutor(StatementRunner runner, Execution execution) {
        this.runner = runner;
        this.execution = execution;
        this.session = execution.session;
        this.transactions = session.transactions;
    }

    Outcome executeStatement() {
        if (session.closeIfLocksAreLost()) {
            throw new SqlException(
                    ErrorCode.WRITE_REFUSED, "A change of primary has ended the session's table locks; reconnect");
        }
        if (session.autocommitResetFailed
                && !session.isInTransaction()
                && TransactionRole.classifyStatement(execution) == TransactionRole.CONTINUES) {
            session.options.closeConnection().run();
            throw new SqlException(
                    ErrorCode.WRITE_REFUSED,
                    "The statement was not executed, because SET autocommit = 1 failed on this connection; reconnect");
        }
        checkConvertible();
        if (!mayPrecedeDependencies(execution.getStatement())) {
            transactions.awaitDeferredDependencies(execution.control);
        }
        return switch (execution.getStatement()) {
            case Statement.DataStatement statement ->
                new DataStatementExecutor(runner, execution).executeStatement(statement);
            case Statement.EndTransaction(boolean commit) -> endTransaction(commit);
            case Statement.Begin begin -> runCommand(() -> beginTransaction(begin));
            case Statement.Savepoint(String name) -> runCommand(() -> transactions.addSavepoint(name));
            case Statement.RollbackToSavepoint(String name) -> runCommand(() -> transactions.rollbackToSavepoint(name));
            case Statement.ReleaseSavepoint(String name) -> runCommand(() -> transactions.releaseSavepoint(name));
            case Statement.SetNextTransaction set -> runCommand(() -> transactions.setNextCharacteristics(set));
            case Statement.SetVariables set -> runCommand(() -> setVariables(set.assignments()));
            case Statement.Do statement ->
                runCommand(() -> statement.expressions().forEach(this::evaluateNode));
            case Statement.Use(String database) -> runCommand(() -> useDatabase(database));
            case Statement.Kill kill -> runCommand(() -> killSession(kill));
            case Statement.LockTables lock ->
                runCommand(() -> createLockExecutor().lockTables(lock));
            case Statement.UnlockTables _ -> runCommand(createLockExecutor()::unlockTables);
            case Statement.FlushTables flush ->
                runCommand(() -> createLockExecutor().flushTables(flush));
            case Statement.Ddl(String text) -> new Outcome(executeDdl(markDefaults(text)), null, Futures.COMPLETED);
            case Statement.ShowWarnings(boolean errorsOnly) ->
                runner.results.writeRowSet(session.diagnostics.toRowSet(errorsOnly));
            case Statement.Show show -> runner.results.writeRowSet(executeShow(show));
            case Statement.Explain explain -> {
                runner.confirmRead();
                yield runner.results.writeRowSet(
                        Explanation.explainPlan(explain, execution.getPlan(explain.statement())));
            }
        };
    }

    /** The entry of a COMMIT follows its dependencies in the log, and {@link DataStatementExecutor} decides for a write. */
    private static boolean mayPrecedeDependencies(Statement statement) {
        return statement instanceof Statement.EndTransaction(boolean commit)
                ? commit
                : statement instanceof Statement.DataStatement && !(statement instanceof Statement.Select);
    }

    /** MySQL converts literals to the connection's character set, and replaces the characters that do not survive. DDL has no later check of its literals. */
    private void checkConvertible() {
        SessionSettings settings = session.state.getSettings();
        CharacterSet source = settings.getClientCharset();
        CharacterSet target = settings.getConnectionCollation().getCharacterSet();
        if (source == target && !(execution.getStatement() instanceof Statement.Ddl)) {
            return;
        }
        CharacterSet narrower = source.containsAll(target) ? target : source;
        Invocation invocation = execution.invocation;
        CharacterSet textCharset = execution.effects.hasCollationChanged()
                ? execution.getConnectionCollation().getCharacterSet()
                : narrower;
        if (hasInvalidText(invocation.statement().getText(), textCharset)) {
            throw ClientText.createUnsupportedError(textCharset);
        }
        if (Stream.concat(Stream.<@Nullable Object[]>of(invocation.parameters()), invocation.additionalRows().stream())
                .flatMap(Arrays::stream)
                .anyMatch(value -> ClientText.isInvalid(value, narrower))) {
            throw ClientText.createUnsupportedError(narrower);
        }
    }

    /** DDL is decoded as a whole, so its _binary literals count too. */
    private boolean hasInvalidText(StatementText text, CharacterSet characterSet) {
        return ClientText.isInvalid(new Text(text.bytes()), characterSet)
                && (execution.getStatement() instanceof Statement.Ddl
                        || ClientText.isInvalid(TokenCursor.removeBinaryLiterals(text), characterSet));
    }

    private static Outcome runCommand(Runnable command) {
        command.run();
        return Outcome.OK;
    }

    private Outcome endTransaction(boolean commit) {
        if (transactions.isLarge()) {
            execution.control.requireWorker();
        }
        if (!commit) {
            return runCommand(transactions::rollback);
        }
        CompletableFuture<@Nullable Void> outcome =
                transactions.commit(execution.createSessionResult(UpdateResult.EMPTY), execution.createLockRequester());
        transactions.clearNextCharacteristics();
        return new Outcome(UpdateResult.EMPTY, null, outcome);
    }

    private void beginTransaction(Statement.Begin begin) {
        // As in MySQL, the new transaction inherits from the one that it commits.
        Statement.SetNextTransaction inherited = transactions.findOwnCharacteristics();
        execution.commitImplicitly();
        if (inherited != null) {
            transactions.setNextCharacteristics(inherited);
        }
        if (begin.consistentSnapshot()) {
            runner.confirmRead();
        }
        if (session.isRoutedForWrites()) {
            // A statement that a switchover has paused must be repeated on the new primary.
            session.requireWritableEpoch();
        }
        transactions.beginExplicitTransaction(begin);
    }

    /** Evaluates and checks all values before it changes any variable, as MySQL does. */
    private void setVariables(List<Statement.Assignment> assignments) {
        if (TransactionRole.classifyStatement(execution) == TransactionRole.CONTINUES) {
            // A subquery must not begin a transaction in place of a lost one.
            SqlException earlierLoss = session.lostTransaction.reportLoss(execution);
            if (earlierLoss != null) {
                throw earlierLoss;
            }
        }
        SessionSettings settings = session.state.getSettings();
        List<Runnable> userAssignments = new ArrayList<>();
        List<String> sessionVariableNames = new ArrayList<>();
        String nextIsolation = null;
        Boolean nextReadOnly = null;
        boolean enablesAutocommit = false;
        for (Statement.Assignment assignment : assignments) {
            if (!(assignment.target() instanceof Node.SystemVariable(String name, Node.VariableScope scope))) {
                userAssignments.add(
                        evaluateAssignment(((Node.UserVariable) assignment.target()).name(), assignment.value()));
            } else if (scope != Node.VariableScope.GLOBAL) {
                SessionSettings changed = settings.withValue(
                        name,
                        assignment.value() instanceof Node.Default
                                ? SystemVariables.getDefaultValue(name)
                                : evaluateNode(assignment.value()));
                if (scope == Node.VariableScope.UNSPECIFIED && name.equals("transaction_isolation")) {
                    nextIsolation = String.valueOf(changed.getValue(name));
                } else if (scope == Node.VariableScope.UNSPECIFIED && name.equals("transaction_read_only")) {
                    nextReadOnly = changed.isReadOnly();
                } else {
                    enablesAutocommit |= changed.isAutocommit() && !settings.isAutocommit();
                    settings = changed;
                    sessionVariableNames.add(name);
                }
            } else if (name.equals("gtid_purged")) {
                execution.addWarning(SqlException.unsupported("GTIDs; the assignment to gtid_purged has no effect"));
            } else {
                throw SqlException.unsupported("SET GLOBAL");
            }
        }
        SqlException loss = session.lostTransaction.reportLoss(execution);
        if (loss != null) {
            session.autocommitResetFailed |= enablesAutocommit;
            throw loss;
        }
        sessionVariableNames.forEach(transactions::clearNextCharacteristic);
        if (nextIsolation != null || nextReadOnly != null) {
            transactions.setNextCharacteristics(new Statement.SetNextTransaction(nextIsolation, nextReadOnly));
        }
        if (enablesAutocommit) {
            commitForAutocommit();
        }
        userAssignments.forEach(Runnable::run);
        session.state.setSettings(settings);
        session.autocommitResetFailed &= !sessionVariableNames.contains("autocommit");
    }

    private void commitForAutocommit() {
        try {
            execution.commitImplicitly();
        } catch (SqlException e) {
            // After these two errors, MySQL keeps the connection with autocommit off too.
            session.autocommitResetFailed |=
                    e.getCode() != ErrorCode.LOCK_WAIT_TIMEOUT && e.getCode() != ErrorCode.QUERY_INTERRUPTED;
            throw e;
        }
    }

    /** Returns the action that assigns the current value of {@code node} to the user variable {@code name}. */
    private Runnable evaluateAssignment(String name, Node node) {
        Expression operand = execution.bindExpression(node);
        Expression source = Conversions.toVariableValue(operand);
        Object value = Conversions.encodeSignedness(evaluateExpression(source), source.type());
        boolean hasConnectionCollation =
                Conversions.hasConnectionCollation(node, operand, execution.getConnectionCollation());
        return () -> execution.effects.storeUserVariable(
                name, value, Conversions.findVariableCollation(node, operand), hasConnectionCollation);
    }

    private @Nullable Object evaluateNode(Node node) {
        return evaluateExpression(Conversions.toVariableValue(execution.bindExpression(node)));
    }

    private @Nullable Object evaluateExpression(Expression expression) {
        return new DataStatementExecutor(runner, execution).evaluateExpression(expression);
    }

    private void useDatabase(String database) {
        try {
            session.useDatabase(database);
        } catch (SqlException _) {
            // A deposed primary lacks the databases that its successor has created.
            runner.confirmQuery();
            session.useDatabase(database);
        }
    }

    private void killSession(Statement.Kill kill) {
        Object id = Conversions.toInteger(execution.bindExpression(kill.connectionId()))
                .evaluate(execution);
        SqlSession target = id instanceof Long number ? session.services.sessions.get(number) : null;
        if (target == null) {
            throw new SqlException(ErrorCode.UNKNOWN_THREAD, "Unknown thread id: " + id);
        }
        if (!session.mayControl(target)) {
            throw new SqlException(ErrorCode.KILL_DENIED, "You are not owner of thread " + id);
        }
        target.killStatement();
        if (!kill.queryOnly()) {
            target.options.closeConnection().run();
        }
        execution.control.checkCancellation();
    }

    private LockStatementExecutor createLockExecutor() {
        return new LockStatementExecutor(runner, execution);
    }

    private String markDefaults(String ddl) {
        return execution.getConnectionCollation().getCharacterSet() == CharacterSet.LATIN1
                ? TokenCursor.introduceLatin1Defaults(ddl, execution.getLexicalMode())
                : ddl;
    }

    private UpdateResult executeDdl(String text) {
        execution.control.requireWorker();
        session.checkRole(Role.ADMIN, "DDL");
        if (session.isInTransaction()) {
            transactions.checkEpoch();
            session.services.ddl.checkSupported(text, execution);
        }
        session.requireWritableEpoch();
        execution.commitImplicitly();
        transactions.clearNextCharacteristics();
        transactions.checkWritable();
        // A reply such as "table exists" has no log entry, and must not come from a deposed primary.
        runner.confirmRead();
        try (var _ = execution.lockSchema()) {
            boolean databaseExisted = hasCurrentDatabase();
            session.ddlStarted = true;
            UpdateResult result = session.services.ddl.execute(text, execution);
            if (databaseExisted && !hasCurrentDatabase()) {
                session.state.setDatabase(null);
            }
            return result;
        }
    }

    private boolean hasCurrentDatabase() {
        String database = session.getDatabase();
        return database != null && session.services.store.getCatalog().findDatabase(database) != null;
    }

    private RowSet executeShow(Statement.Show show) {
        execution.control.requireWorker();
        runner.confirmRead();
        RowSet all = execution.resolveNames(() -> session.services.metadata.executeShow(show, execution));
        execution.checkReplicaReadable();
        Expression condition = execution.bindExpression(all.columns(), binder -> binder.bindCondition(show.where()));
        return new RowSet(
                all.columns(),
                all.rows().stream()
                        .filter(row -> condition.isTrue(row, execution))
                        .toList());
    }
}
