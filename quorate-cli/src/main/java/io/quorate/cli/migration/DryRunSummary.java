package io.quorate.cli.migration;

import io.quorate.cli.common.GroupResults;
import io.quorate.cli.common.TextFormat;
import io.quorate.cli.common.TextTable;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.migration.DryRunReport;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The output of {@code quorate migration start --dry-run}.
 *
 * @param definitions the distinct current definitions of the table, most common first; several mean schema drift
 * @param errors the groups that gave no report
 */
record DryRunSummary(
        boolean dryRun,
        boolean rewrite,
        boolean schemaDrift,
        List<DryRunReport> groups,
        List<Definition> definitions,
        Map<String, String> errors) {
    record Definition(String createTable, List<String> groups) {}

    /** Runs {@code dryRun} on every group; throws its failure only if no group succeeds. */
    static DryRunSummary collectReports(List<GroupConfig> groups, Function<GroupConfig, DryRunReport> dryRun) {
        GroupResults<DryRunReport> outcomes = GroupResults.callGroups(groups, dryRun);
        outcomes.throwIfAllFailed();
        List<DryRunReport> reports = List.copyOf(outcomes.results().values());
        List<Definition> definitions = reports.stream()
                .collect(Collectors.groupingBy(
                        DryRunReport::currentDefinition,
                        LinkedHashMap::new,
                        Collectors.mapping(DryRunReport::group, Collectors.toList())))
                .entrySet()
                .stream()
                .map(entry -> new Definition(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingInt(
                        definition -> -definition.groups().size()))
                .toList();
        Map<String, String> errors = new LinkedHashMap<>();
        outcomes.failures().forEach((group, failure) -> errors.put(group, failure.getMessage()));
        return new DryRunSummary(
                true,
                reports.stream().anyMatch(DryRunReport::rewrite),
                definitions.size() > 1,
                reports,
                definitions,
                errors);
    }

    String formatText() {
        TextTable table =
                new TextTable("GROUP", "TABLE", "METHOD", "ESTIMATED_ROWS", "DISK_MIB_PER_NODE", "ESTIMATED_TIME");
        StringBuilder findings = new StringBuilder();
        for (DryRunReport report : groups) {
            table.addRow(
                    report.group(),
                    report.table(),
                    report.method(),
                    report.estimatedRows(),
                    Math.ceilDiv(report.requiredDiskBytes(), 1 << 20),
                    TextFormat.formatSeconds(report.estimatedSeconds()));
            if (report.copyReason() != null) {
                findings.append("%s would copy the table for %s\n".formatted(report.group(), report.copyReason()));
            }
            if (report.refusal() != null) {
                findings.append("%s would refuse: %s\n".formatted(report.group(), report.refusal()));
            }

            report.changedValues()
                    .forEach(changed -> findings.append("%s would change %d values of column %s: %s\n"
                            .formatted(report.group(), changed.count(), changed.column(), changed.example())));
            report.conflicts()
                    .forEach(conflict -> findings.append("conflict in %s: %s\n".formatted(report.group(), conflict)));
        }
        errors.forEach((group, error) -> findings.append("error in %s: %s\n".formatted(group, error)));
        if (schemaDrift) {
            findings.append("schema drift: the table has %d definitions\n".formatted(definitions.size()));
            definitions.forEach(definition -> findings.append("in %s:\n%s"
                    .formatted(
                            String.join(",", definition.groups()),
                            definition.createTable().indent(2))));
        }
        return table + "\n" + findings + "dry run: nothing was changed";
    }
}
