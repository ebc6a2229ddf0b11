package io.quorate.sql.write;

import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.Plan;

/** The plan of a statement that changes rows. */
public interface WritePlan extends Plan {
    /** Writes to the transaction; the caller undoes those writes if this method throws. */
    UpdateResult executeWrite(ExecutionContext context);
}
