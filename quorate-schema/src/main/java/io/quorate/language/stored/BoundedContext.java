package io.quorate.language.stored;

import io.quorate.base.ErrorCode;
import io.quorate.base.RowMemory;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.MemoryAdmission;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.schema.ConversionVersion;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Evaluates in strict mode, within limits that are equal on every node. Exceeding one is error 1041. Not thread-safe. */
final class BoundedContext implements SessionlessContext {
    /** One evaluation may use three quarters of its private pool. */
    private static final long POOL_BYTES = 32L << 20;

    /** The pool and the copies of a computed value take about as much as the copies of a row of that part of it. */
    private static final int POOL_BYTES_PER_RESERVED_ROW_BYTE = 4;
    // A row may use the base and one unit for each byte of its operands, up to the maximum.
    private static final long BASE_WORK_UNITS = 5_000;
    private static final long MAX_WORK_UNITS = 200_000;

    private final ConversionVersion version;
    private final StatementMemory memory;
    private final IdentityHashMap<Evaluator, @Nullable Object> constants = new IdentityHashMap<>();

    /** The work of the current row, and of each earlier row that has added to {@link #constants}. */
    private long workUnits;

    private long workLimit = MAX_WORK_UNITS;
    private long retainedWorkUnits;
    private int retainedConstantCount;

    private BoundedContext(long poolBytes, ConversionVersion version) {
        this.version = version;
        memory = new StatementMemory(
                new MemoryAdmission(MemoryAccount.createPool(poolBytes)),
                new ExecutionControl(),
                () -> false,
                () -> RowMemory.reserveRow(POOL_BYTES / POOL_BYTES_PER_RESERVED_ROW_BYTE));
    }

    /** Returns a context for one evaluation. Its outcome there defines whether an evaluation is within the limits. */
    static BoundedContext createSingleUse(ConversionVersion version) {
        return new BoundedContext(POOL_BYTES, version);
    }

    /**
     * Returns a context that keeps its constants from row to row. Its memory limit leaves room for computing them again,
     * so a row that is within its limits is also within those of {@link #createSingleUse}.
     */
    static BoundedContext createReusable(ConversionVersion version) {
        return new BoundedContext(POOL_BYTES / 2, version);
    }

    void startRow(long operandBytes) {
        workLimit = Math.min(BASE_WORK_UNITS + operandBytes, MAX_WORK_UNITS);
        if (constants.size() > retainedConstantCount) {
            retainedConstantCount = constants.size();
            retainedWorkUnits = workUnits;
        }
        workUnits = retainedWorkUnits;
    }

    @Override
    public boolean usesVersion2Results() {
        return !version.isAtLeast(ConversionVersion.V3) || SessionlessContext.super.usesVersion2Results();
    }

    @Override
    public void addWarning(SqlException condition) {}

    @Override
    public void reportInvalidData(SqlException condition) {
        throw condition;
    }

    @Override
    public Map<Evaluator, @Nullable Object> getConstantCache() {
        return constants;
    }

    @Override
    public void recordWork(int units) {
        workUnits += units;
        if (workUnits > workLimit) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "The generated columns and CHECK constraints of one row need too much work: limit=%d units; use simpler expressions or smaller values"
                            .formatted(workLimit));
        }
    }

    /** The length of a table's expressions already limits their number of operands. */
    @Override
    public void recordEvaluations(int count) {}

    @Override
    public StatementMemory getStatementMemory() {
        return memory;
    }
}
