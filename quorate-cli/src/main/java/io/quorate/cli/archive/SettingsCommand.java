package io.quorate.cli.archive;

import io.quorate.cli.common.ClusterCommand;
import io.quorate.cli.common.GroupResults;
import io.quorate.cluster.GroupConfig;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import picocli.CommandLine.Parameters;

/** A command that changes the archive settings of several groups. */
abstract class SettingsCommand extends ClusterCommand {
    record Result(List<String> groups, Map<String, String> errors) {}

    @Parameters(paramLabel = "GROUP|all", description = "One or more groups, comma-separated, or all.")
    private String groups = "";

    final List<GroupConfig> selectGroups() {
        return selectGroups(groups);
    }

    /** Runs {@code change} for all groups at once, and prints the outcome with the past participle {@code action}. */
    final void changeGroups(String action, Consumer<GroupConfig> change) {
        GroupResults<Boolean> outcomes = GroupResults.callGroups(selectGroups(), group -> {
            change.accept(group);
            return true;
        });
        Map<String, String> errors = new LinkedHashMap<>();
        outcomes.failures().forEach((group, failure) -> errors.put(group, failure.getMessage()));
        if (!errors.isEmpty()) {
            printDiagnostic("quorate: " + outcomes.describeFailures());
            setFailure(outcomes.getCommonFailureKind());
        }
        printResult(
                new Result(List.copyOf(outcomes.results().keySet()), errors),
                "%s the archive of %d of %d groups"
                        .formatted(
                                action,
                                outcomes.results().size(),
                                selectGroups().size()));
    }
}
