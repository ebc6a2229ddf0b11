package io.quorate.cli.recovery;

import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.check.CheckReport;
import io.quorate.cluster.admin.check.GroupCheck;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate group check}. */
@Command(
        name = "check",
        description =
                "Compare the rows and indexes of a group's nodes. Exits with 1 if they differ, and with 4 if a node was not compared.")
public final class CheckGroupCommand extends ClusterCommand {
    @Parameters(paramLabel = "GROUP", description = "The group to check.")
    private String groupName = "";

    @Option(
            names = "--sample-indexes",
            description = "Compare only a sample of the rows with their indexes. Nodes still compare every entry.")
    private boolean sampleIndexes;

    @Override
    protected void runCommand() {
        CheckReport report = new GroupCheck(
                        getClient(), getCluster().getGroup(groupName), startOptionalDeadline(), this::printDiagnostic)
                .runPass(!sampleIndexes);
        printResult(report, formatReport(report));
        switch (report.result()) {
            case INCONSISTENT -> setFailure(OperationException.Kind.FAILED);
            case INCOMPLETE -> setFailure(OperationException.Kind.OUTCOME_UNKNOWN);
            case CONSISTENT -> {}
        }
    }

    private static String formatReport(CheckReport report) {
        StringJoiner text = new StringJoiner("\n");
        text.add("group=%s result=%s log_index=%d entries=%d"
                .formatted(
                        report.group(), Names.formatConstant(report.result()), report.logIndex(), report.entryCount()));
        for (CheckReport.NodeResult node : report.nodes()) {
            text.add("node=%s result=%s compared_ranges=%d/%d"
                    .formatted(
                            node.id(),
                            Names.formatConstant(node.result()),
                            node.comparedRangeCount(),
                            report.rangeCount()));
        }
        report.findings().forEach(finding -> text.add(finding.formatDescription()));
        return text.toString();
    }
}
