package io.quorate.workload.faults;

import java.util.List;

/**
 * Clauses of an ALTER TABLE statement on the {@link ListTable}. None of them changes a value that clients read.
 *
 * @param method the method that the server chooses for the clauses
 * @param revertible whether a revert of the clauses must complete
 */
record LayoutChange(Method method, boolean revertible, String clauses) {
    /** The methods of docs/guide/migrations.md. */
    enum Method {
        METADATA,
        INDEX_BUILD,
        REWRITE
    }

    /** Each change applies to the result of the previous one, and the first to the result of the last. */
    static final List<LayoutChange> CYCLE = List.of(
            ofRewrite("COMMENT 'rewritten', ALGORITHM=COPY"),
            ofRewrite("DROP PRIMARY KEY, ADD PRIMARY KEY (id DESC)"),
            ofRewrite("DROP KEY by_token, ADD UNIQUE KEY by_token (last_token, id), ALGORITHM=COPY"),
            ofRewrite("CONVERT TO CHARACTER SET latin1"),
            ofMetadata("MODIFY reference BIGINT NULL DEFAULT 0 FIRST"),
            ofIndexBuild("ADD KEY replacement (last_token, reference, parity) INVISIBLE"),
            ofMetadata("ALTER INDEX replacement VISIBLE, ALTER reference SET DEFAULT 1"),
            ofMetadata("DROP KEY by_token, RENAME KEY replacement TO by_token"),
            ofRewrite(
                    "ADD COLUMN serial_number BIGINT NOT NULL AUTO_INCREMENT, ADD UNIQUE KEY by_serial (serial_number)"),
            // Later rows have NULL in the column, so they would not fit a revert.
            ofMetadata("MODIFY serial_number BIGINT NULL, DROP KEY by_serial").withoutRevert(),
            // Rolls back, and so fails the run, if two rows got the same number.
            ofIndexBuild("ADD UNIQUE KEY by_serial (serial_number)"),
            ofMetadata("DROP COLUMN serial_number").withoutRevert(),
            ofRewrite("MODIFY reference VARCHAR(20) COLLATE latin1_bin NOT NULL"),
            ofIndexBuild("MODIFY reference VARCHAR(24) COLLATE latin1_swedish_ci NOT NULL"),
            ofMetadata("MODIFY parity ENUM('even', 'odd', 'unused') NOT NULL"),
            ofRewrite("MODIFY reference DECIMAL(20) NOT NULL").withoutRevert(),
            ofIndexBuild("DROP KEY by_token, ADD UNIQUE KEY by_token (last_token, parity, reference, id)"),
            ofRewrite("MODIFY reference DECIMAL(24, 2) NOT NULL, MODIFY parity ENUM('unused', 'odd', 'even') NOT NULL"),
            ofRewrite("DROP PRIMARY KEY, ADD PRIMARY KEY (id, parity), MODIFY id BIGINT UNSIGNED NOT NULL"),
            ofIndexBuild("DROP KEY by_token, ADD KEY by_token (last_token DESC, tokens(8))"),
            ofRewrite("DROP PRIMARY KEY, ADD PRIMARY KEY (id), MODIFY id BIGINT NOT NULL AUTO_INCREMENT"),
            ofIndexBuild("DROP KEY by_token, ADD KEY by_token (last_token)"),
            ofMetadata("MODIFY id BIGINT NOT NULL FIRST, MODIFY tokens VARCHAR(5000) CHARACTER SET utf8mb4 NOT NULL"),
            ofRewrite("MODIFY reference BIGINT NOT NULL, MODIFY parity ENUM('even', 'odd') NOT NULL,"
                            + " MODIFY tokens VARCHAR(4000) CHARACTER SET utf8mb4 NOT NULL")
                    .withoutRevert());

    /**
     * Returns whether a revert passes {@code --accept-data-loss}. Without it, the revert checks every value and is always a
     * rewrite, so the other methods would not run. The numbers of an added AUTO_INCREMENT column need the option.
     */
    boolean acceptsDataLossInRevert() {
        return method != Method.REWRITE || clauses.contains("ADD COLUMN");
    }

    private static LayoutChange ofMetadata(String clauses) {
        return new LayoutChange(Method.METADATA, true, clauses);
    }

    private static LayoutChange ofIndexBuild(String clauses) {
        return new LayoutChange(Method.INDEX_BUILD, true, clauses);
    }

    private static LayoutChange ofRewrite(String clauses) {
        return new LayoutChange(Method.REWRITE, true, clauses);
    }

    private LayoutChange withoutRevert() {
        return new LayoutChange(method, false, clauses);
    }
}
