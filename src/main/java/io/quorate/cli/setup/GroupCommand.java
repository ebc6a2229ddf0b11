package io.quorate.cli.setup;

import io.quorate.cli.ClusterCommand;
import io.quorate.cli.recovery.RecoverGroupCommand;
import io.quorate.cluster.Deadline;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.Parallel;
import io.quorate.cluster.admin.GroupCreator;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.placement.PrimaryMove;
import io.quorate.cluster.placement.PrimaryPlacement;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate group}. */
@Command(
        name = "group",
        description = "Create or recover a group.",
        subcommands = {GroupCommand.Create.class, RecoverGroupCommand.class})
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
            List<GroupOutcome> outcomes = spreadPrimaries(Parallel.mapAll(selectGroups(groups), this::createGroup));
            List<GroupOutcome> failures =
                    outcomes.stream().filter(outcome -> outcome.error() != null).toList();
            failures.forEach(failure -> printDiagnostic("quorate: " + failure.error()));
            String created = outcomes.stream()
                    .filter(outcome -> outcome.error() == null)
                    .map(outcome -> "group=%s primary=%s\n".formatted(outcome.name(), outcome.primary()))
                    .collect(Collectors.joining());
            printResult(
                    new Result(outcomes),
                    created + "created %d of %d groups".formatted(outcomes.size() - failures.size(), outcomes.size()));
            if (!failures.isEmpty()) {
                OperationException.Kind kind =
                        Objects.requireNonNull(failures.getFirst().kind());
                setFailure(
                        outcomes.stream().allMatch(outcome -> outcome.kind() == kind)
                                ? kind
                                : OperationException.Kind.FAILED);
            }
        }

        /** Every new group promotes its first node, which would put all primaries in one zone. */
        private List<GroupOutcome> spreadPrimaries(List<GroupOutcome> outcomes) {
            List<GroupConfig> created = outcomes.stream()
                    .filter(outcome -> outcome.error() == null)
                    .map(outcome -> getCluster().getGroup(outcome.name()))
                    .toList();
            PrimaryMove.executeAll(
                    PrimaryPlacement.planMoves(getClient().readGroups(created), _ -> true),
                    getClient().getAdminClient(),
                    Deadline.after(getTimeout()),
                    failure -> printDiagnostic("warning: " + failure.getMessage()));
            return Parallel.mapAll(
                    outcomes, outcome -> outcome.error() == null ? readOutcome(outcome.name()) : outcome);
        }

        private GroupOutcome readOutcome(String name) {
            GroupView group = getClient().readGroup(getCluster().getGroup(name));
            return new GroupOutcome(
                    name, group.findPrimary().map(GroupMember::id).orElse(null), null, null);
        }

        private GroupOutcome createGroup(GroupConfig group) {
            try {
                return new GroupOutcome(
                        group.name(),
                        GroupCreator.createGroup(getClient(), group, getTimeout())
                                .id(),
                        null,
                        null);
            } catch (OperationException e) {
                return new GroupOutcome(group.name(), null, e.getKind(), e.getMessage());
            }
        }
    }
}
