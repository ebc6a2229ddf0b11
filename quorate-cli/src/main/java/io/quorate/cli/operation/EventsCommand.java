package io.quorate.cli.operation;

import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cli.common.TextTable;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.status.EventReader;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate events}. */
@Command(name = "events", description = "List promotions, cut-overs and rollbacks, with their cause and duration.")
public final class EventsCommand extends ClusterCommand {
    @Parameters(
            arity = "0..1",
            paramLabel = "GROUP",
            description = "One or more groups, comma-separated (default: all).")
    private @Nullable String groupNames;

    @Option(names = "--explain", description = "Add what each node measured before each promotion.")
    private boolean explain;

    @Override
    protected void runCommand() {
        List<GroupView> groups = getClient().readGroups(selectGroups(groupNames));
        for (GroupView group : groups) {
            if (group.listStatuses().isEmpty()) {
                printDiagnostic("quorate: cannot read the events of group " + group.name() + ": no node is reachable");
                setFailure(OperationException.Kind.FAILED);
            }
        }
        List<GroupEvent> events = EventReader.readEvents(getClient().getAdminClient(), groups);
        TextTable table = new TextTable("TIME", "GROUP", "LOG_INDEX", "EVENT", "SUBJECT", "DURATION_MS", "CAUSE");
        for (GroupEvent event : events) {
            table.addRow(
                    event.time().truncatedTo(ChronoUnit.MILLIS),
                    event.group(),
                    event.logIndex(),
                    event.type(),
                    event.subject(),
                    event.durationMillis(),
                    event.cause());
            if (explain) {
                event.observations().forEach(observation -> table.addRow("", "", "", "", "", "", observation));
            }
        }
        printResult(new NodeApi.EventList(events), table.toString());
    }
}
