package io.quorate.sql.session;

import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;

/** What a statement can do to the session's open transaction. */
enum TransactionRole {
    NONE,
    CONTINUES,
    COMMITS,
    ROLLS_BACK;

    static TransactionRole classifyStatement(Execution execution) {
        return switch (execution.getStatement()) {
            case Statement.EndTransaction(boolean commit) -> commit ? COMMITS : ROLLS_BACK;
            case Statement.SetVariables set when assignsAutocommit(set) -> COMMITS;
            case Statement.Select _, Statement.SetVariables _, Statement.Do _, Statement.Kill _, Statement.Show _ ->
                execution.admission.namesUserTable() ? CONTINUES : NONE;
            case Statement.DataStatement _, Statement.Savepoint _ -> CONTINUES;
            case Statement.Begin _,
                    Statement.LockTables _,
                    Statement.UnlockTables _,
                    Statement.FlushTables _,
                    Statement.Ddl _ -> COMMITS;
            // The first two fail by themselves if the transaction is gone.
            case Statement.RollbackToSavepoint _,
                    Statement.ReleaseSavepoint _,
                    Statement.SetNextTransaction _,
                    Statement.Use _,
                    Statement.ShowWarnings _,
                    Statement.Explain _ -> NONE;
        };
    }

    boolean endsTransaction() {
        return this == COMMITS || this == ROLLS_BACK;
    }

    private static boolean assignsAutocommit(Statement.SetVariables set) {
        return set.assignments().stream()
                .anyMatch(assignment -> assignment.target() instanceof Node.SystemVariable variable
                        && variable.name().equals("autocommit"));
    }
}
