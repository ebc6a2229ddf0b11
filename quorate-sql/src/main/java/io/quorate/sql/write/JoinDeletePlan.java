package io.quorate.sql.write;

import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.plan.ExecutionContext;
import io.quorate.sql.plan.PlanNode;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.sql.plan.WriteJoin;
import java.util.ArrayList;
import java.util.List;

/** The plan of a DELETE of a join. */
public final class JoinDeletePlan implements WritePlan {
    private record TableDeletion(WriteJoin.Target target, ForeignKeyPlan foreignKeys) {}

    private final WriteJoin.Rows rows;
    private final List<TableDeletion> deletions;
    private final boolean ignore;

    public JoinDeletePlan(Statement.JoinDelete statement, PlanningContext planning) {
        rows = new WriteJoin(statement.from(), statement.targets(), planning).planRows(statement.where());
        List<TableDeletion> inJoinOrder = rows.targets().stream()
                .map(target -> new TableDeletion(
                        target,
                        new ForeignKeyPlan(target.use(), new ForeignKeyPlan.Writes(false, true, List.of()), planning)))
                .toList();
        // MySQL deletes in the order of its plan. Where any order is possible, this one violates no key of the targets.
        deletions = allowsAnyOrder(statement.from()) ? orderChildrenFirst(inJoinOrder) : inJoinOrder;
        ignore = statement.ignore();
    }

    private static boolean allowsAnyOrder(TableSource source) {
        return !(source instanceof TableSource.Join join)
                || (join.kind() == TableSource.JoinKind.INNER
                        && !join.isStraight()
                        && allowsAnyOrder(join.left())
                        && allowsAnyOrder(join.right()));
    }

    private static List<TableDeletion> orderChildrenFirst(List<TableDeletion> deletions) {
        List<TableDeletion> remaining = new ArrayList<>(deletions);
        List<TableDeletion> ordered = new ArrayList<>();
        while (!remaining.isEmpty()) {
            TableDeletion next = remaining.stream()
                    .filter(parent -> remaining.stream()
                            .noneMatch(child -> !child.equals(parent)
                                    && parent.foreignKeys()
                                            .accessesTable(child.target().use())))
                    .findFirst()
                    .orElse(remaining.getFirst());
            remaining.remove(next);
            ordered.add(next);
        }
        return List.copyOf(ordered);
    }

    @Override
    public PlanNode getTree() {
        return rows.tree();
    }

    @Override
    public UpdateResult executeWrite(ExecutionContext context) {
        List<JoinedRows> targets = deletions.stream()
                .map(deletion -> new JoinedRows(deletion.target(), List.of(), deletion.foreignKeys(), ignore, context))
                .toList();
        JoinedRows.selectRows(rows, targets, context);
        long deletedCount = 0;
        for (JoinedRows target : targets) {
            deletedCount += target.deleteRows();
        }
        return new UpdateResult(deletedCount, 0, "");
    }
}
