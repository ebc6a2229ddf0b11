package io.quorate.cli.setup;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cli.common.GroupResults;
import io.quorate.cli.common.TextFormat;
import io.quorate.cli.recovery.CheckGroupCommand;
import io.quorate.cli.recovery.RecoverGroupCommand;
import io.quorate.cli.recovery.RepairGroupCommand;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.GroupCreator;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.placement.PrimaryMove;
import io.quorate.cluster.placement.PrimaryPlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate group}. */
@Command(
        name = "group",
        description = "Create, check or recover a group.",
        subcommands = {
            GroupCommand.Create.class,
            CheckGroupCommand.class,
            RepairGroupCommand.class,
            RecoverGroupCommand.class
        })
public final class GroupCommand {
    @Command(name = "create", description = "Create a group, once, from nodes that all run and are empty.")
    static final class Create extends ClusterCommand {
        record Result(List<GroupOutcome> groups) {}

        /** Has the {@code primary} of a group that was created, or the {@code error} of one that was not. */
        record GroupOutcome(
                String name,
                @Nullable String primary,
                OperationException.@Nullable Kind kind,
                @Nullable String error) {}

        @Parameters(paramLabel = "GROUP|all", description = "One or more groups, comma-separated, or all.")
        private String groups = "";

        @Override
        protected void runCommand() {
            List<GroupConfig> selected = selectGroups(groups);
            GroupResults<GroupMember> creations = GroupResults.callGroups(
                    selected, group -> GroupCreator.createGroup(getClient(), group, getTimeout()));
            List<GroupConfig> created = creations.results().keySet().stream()
                    .map(getCluster()::getGroup)
                    .toList();
            spreadPrimaries(created);

            Map<String, GroupOutcome> outcomes = new HashMap<>();
            StringBuilder text = new StringBuilder();
            for (GroupView group : getClient().readGroups(created)) {
                String primary = group.findPrimary().map(GroupMember::id).orElse(null);
                outcomes.put(group.name(), new GroupOutcome(group.name(), primary, null, null));
                text.append("group=%s primary=%s\n".formatted(group.name(), TextFormat.formatValue(primary)));
            }
            creations.failures().forEach((name, failure) -> {
                outcomes.put(name, new GroupOutcome(name, null, failure.getKind(), failure.getMessage()));
                printDiagnostic("quorate: " + failure.getMessage());
                setFailure(creations.getCommonFailureKind());
            });
            printResult(
                    new Result(selected.stream()
                            .map(group -> outcomes.get(group.name()))
                            .toList()),
                    text + "created %d of %d groups".formatted(created.size(), selected.size()));
        }

        /** Every new group promotes its first node, which would put all primaries in one zone. */
        private void spreadPrimaries(List<GroupConfig> created) {
            PrimaryMove.executeAll(
                    PrimaryPlacement.planMoves(getClient().readGroups(created), _ -> true),
                    getClient().getAdminClient(),
                    Deadline.after(getTimeout()),
                    failure -> printDiagnostic("warning: " + failure.getMessage()));
        }
    }
}
