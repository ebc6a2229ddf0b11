package io.quorate.sql.plan;

import java.util.List;

/** A plan and every user table that it or one of its subqueries accesses, all from one catalog. */
public record StatementPlan(Plan root, List<TableUse> tables) {}
