package io.quorate.workload.faults;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.check.CheckReport;
import io.quorate.cluster.admin.check.GroupCheck;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.cluster.local.LocalProcess;
import io.quorate.workload.Check;
import io.quorate.workload.Findings;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.group.TemporaryGroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds damage that clients cannot see, because the nodes repair it or no request has read it. */
final class StorageChecks {
    /** A node repeats such a build or installs a snapshot, after which its data is right. */
    private static final Pattern VERIFICATION_FAILURE = Pattern.compile(
            "verification of .* failed|capture missed a write|were not queued for a check|refers to a source row|quarantining this node");

    private StorageChecks() {}

    /** Unless {@code expectsEveryNode}, the consistency check need not reach all nodes. */
    static List<Check> runChecks(TargetGroup group, boolean expectsEveryNode) {
        List<Check> checks = new ArrayList<>();
        // First, because a node also logs the verdict of the consistency check.
        if (group instanceof TemporaryGroup temporary) {
            checks.add(Check.requireNone("node_verification", findLoggedFailures(temporary.getCluster())));
        }
        checks.add(Check.requireNone("group_check", compareNodes(group.getAdmin(), expectsEveryNode)));
        return checks;
    }

    /** The log is the only record that outlives every fault, an erased disk included. */
    private static Findings.Summary findLoggedFailures(LocalCluster cluster) {
        Findings findings = new Findings();
        for (LocalProcess process : cluster.listProcesses()) {
            try (Stream<String> lines = Files.lines(process.getLogFile(), StandardCharsets.ISO_8859_1)) {
                lines.filter(VERIFICATION_FAILURE.asPredicate())
                        .forEach(line -> findings.add(process.getConfig().id() + ": " + line));
            } catch (IOException e) {
                throw OperationException.ofFailure("cannot read " + process.getLogFile(), e);
            }
        }
        return findings.summarize();
    }

    private static Findings.Summary compareNodes(GroupAdmin admin, boolean expectsEveryNode) {
        Findings findings = new Findings();
        Deadline retryDeadline = Deadline.after(Polling.RECOVERY_TIMEOUT);
        try {
            while (true) {
                CheckReport report = new GroupCheck(
                                admin.client(), admin.config(), Deadline.after(Duration.ofDays(1)), _ -> {})
                        .runPass(true);
                report.findings().forEach(finding -> findings.add(finding.formatDescription()));
                if (report.result() != CheckReport.Result.INCOMPLETE || !expectsEveryNode) {
                    break;
                }
                if (retryDeadline.isExpired()) {
                    throw OperationException.ofFailure("not every node was compared: " + report.nodes());
                }
            }
        } catch (OperationException e) {
            findings.add(e.getMessage());
        }
        return findings.summarize();
    }
}
