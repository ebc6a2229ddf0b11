package io.quorate.sql.plan;

import java.util.List;

/** A plan, its subqueries, and every user table that one of them accesses, all from one catalog. */
public record StatementPlan(Plan root, List<Subquery> subqueries, List<TableUse> tables) {
    /** The tree of a subquery, which an expression runs once if it is {@code constant}, and otherwise for each row. */
    public record Subquery(PlanNode rows, boolean constant) {}

    public static StatementPlan of(Plan root, PlanningContext planning) {
        return new StatementPlan(
                root, planning.subqueries().listPlans(), planning.tables().listUses());
    }
}
