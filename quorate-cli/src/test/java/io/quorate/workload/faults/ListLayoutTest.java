package io.quorate.workload.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.MigrationPlan;
import io.quorate.schema.Collation;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ListLayoutTest {
    private final AtomicLong keyspaceIds = new AtomicLong();

    /** Otherwise the fault benchmark could stop covering a method without failing. */
    @Test
    void declaresTheMethodAndRevertibilityThatTheServerPlans() {
        TableDefinition table = ((CreateTable) DdlParser.parseStatement(ListTable.formatCreateTable(), null))
                .buildDefinition(Collation.UTF8MB4_0900_AI_CI, ZoneOffset.UTC)
                .assignKeyspaceIds(keyspaceIds::incrementAndGet);
        ListLayout layout = ListLayout.INITIAL;
        for (int count = 0; count < 2 * LayoutChange.CYCLE.size(); count++) {
            LayoutChange change = layout.getNextChange();
            ListLayout successor = layout.planSuccessor(layout.generation(), false);
            TableDefinition target = planTarget(table, layout.formatMigration(successor, false));
            TableDefinition targetForRevert = planTarget(table, layout.formatMigration(successor, true));

            MigrationPlan plan = new MigrationPlan(1, table, target, 0);
            if (!change.clauses().contains("ALGORITHM=COPY")) {
                plan = plan.findValidation().orElse(plan);
            }

            assertThat(plan.getMethod().name())
                    .as(change.clauses())
                    .isEqualTo(change.method().name());
            if (change.revertible()) {
                assertThat(new TableChange(table, targetForRevert).findDataLoss())
                        .isEmpty();
            }
            table = target;
            layout = successor;
        }
    }

    @Test
    void makesEveryScenarioPossibleWithinOneMigration() {
        for (int changeIndex = 0; changeIndex < LayoutChange.CYCLE.size(); changeIndex++) {
            ListLayout layout = new ListLayout(0, changeIndex, true);
            assertThat(MigrationScenario.values())
                    .allMatch(scenario ->
                            scenario.isPossibleOn(layout) || scenario.isPossibleOn(layout.planSuccessor(0, false)));
        }
    }

    private TableDefinition planTarget(TableDefinition source, String statement) {
        return DdlParser.parseAlterTable(statement, null)
                .planChange(source, Instant.EPOCH, ZoneOffset.UTC)
                .target()
                .assignKeyspaceIds(keyspaceIds::incrementAndGet);
    }
}
