package io.quorate.cli.recovery;

import io.quorate.cli.ClusterCommand;
import io.quorate.cli.Confirmation;
import io.quorate.cluster.Address;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.check.CheckApi;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate group repair}. */
@Command(
        name = "repair",
        description =
                "Choose the node whose data is right. The group then replaces the tables of the nodes that differ from it.")
public final class RepairGroupCommand extends ClusterCommand {
    record Result(String group, String source) {}

    @Parameters(paramLabel = "GROUP", description = "The group whose nodes differ.")
    private String groupName = "";

    @Option(
            names = "--from",
            paramLabel = "NODE",
            required = true,
            description = "The member whose data is kept. It may be quarantined.")
    private String sourceId = "";

    @Mixin
    private final Confirmation confirmation = new Confirmation();

    @Override
    protected void runCommand() {
        GroupView view = getClient().readGroup(getCluster().getGroup(groupName));
        GroupView.NodeView source = RecoverGroupCommand.getSourceNode(view, sourceId);
        // Without a primary, the source promotes itself.
        Address primary = view.findPrimary()
                .or(() -> Optional.of(source.member()).filter(_ -> view.hasReachableMajority()))
                .orElseThrow(() -> OperationException.ofRefusal(
                        "cannot repair group %s, which has no primary: %s".formatted(groupName, view.describeNodes())))
                .httpAddress();
        confirmation.requireConfirmation(
                "Replace the data of every node of group %s that differs from %s?".formatted(groupName, sourceId),
                getErr());
        callProcess(primary, CheckApi.REPAIR, new CheckApi.RepairRequest(sourceId));
        printResult(
                new Result(groupName, sourceId),
                "group=%s source=%s\nThe repair has started. 'quorate status --problems' lists it until it ends."
                        .formatted(groupName, sourceId));
    }
}
