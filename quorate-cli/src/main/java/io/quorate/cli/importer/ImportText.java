package io.quorate.cli.importer;

import static io.quorate.cli.common.TextFormat.formatSeconds;
import static io.quorate.cli.common.TextFormat.formatValue;

import io.quorate.cli.common.TextFormat;
import io.quorate.cli.common.TextTable;
import io.quorate.cluster.admin.importer.ImportStatus;
import io.quorate.cluster.admin.importer.ImportStatus.State;
import java.util.List;
import java.util.StringJoiner;

/** The text output of the import commands. */
final class ImportText {
    private ImportText() {}

    static String formatProgress(ImportStatus status) {
        StringJoiner line =
                new StringJoiner(" ").add(status.id()).add(status.group()).add(formatValue(status.state()));
        switch (status.state()) {
            case COPYING ->
                line.add("rows=" + status.copiedRows() + "/" + status.estimatedRows())
                        .add(formatEstimate(status));
            case VERIFYING ->
                line.add("rows=" + status.verifiedRows() + "/" + status.estimatedRows())
                        .add(formatEstimate(status));
            case INDEXING -> line.add(formatEstimate(status));
            default -> line.add("copied_rows=" + status.copiedRows()).add("verified_rows=" + status.verifiedRows());
        }
        if (!status.state().isFinished() && status.state() != State.FAILED) {
            line.add("lag=" + formatSeconds(status.lagSeconds()));
            if (status.maxRowsPerSecond() != 0) {
                line.add("max_rows_per_second=" + status.maxRowsPerSecond());
            }
        }
        return line + (status.waitReason() == null ? "" : " waiting: " + status.waitReason());
    }

    private static String formatEstimate(ImportStatus status) {
        return "(" + TextFormat.formatPercent(status.progress()) + ") eta=" + formatSeconds(status.etaSeconds());
    }

    static String formatStatus(ImportStatus status) {
        StringJoiner text = new StringJoiner("\n").add(formatProgress(status));
        text.add("database=%s tables=%d source=%s position=%s"
                .formatted(status.database(), status.tableCount(), status.source(), status.position()));
        if (status.completionGtids() != null) {
            text.add("completion_gtids=" + status.completionGtids().replace("\n", ""));
        }
        status.warnings().forEach(warning -> text.add("warning: " + warning));
        switch (status.state()) {
            case FAILED ->
                text.add("error: " + status.error())
                        .add(
                                "Correct the cause and repeat 'quorate import start'. If a transaction is purged or cannot be applied, first run 'quorate import cancel %s'."
                                        .formatted(status.id()));
            case FOLLOWING ->
                text.add(
                        "Run 'quorate import complete %s --wait', and SET PERSIST super_read_only = ON on the source while it waits. Without --trust-binlog it then compares every row, which takes about as long as the verification."
                                .formatted(status.id()));
            default -> {}
        }
        return text.toString();
    }

    static String formatList(List<ImportStatus> imports) {
        TextTable table = new TextTable("ID", "GROUP", "DATABASE", "STATE", "PROGRESS", "LAG");
        imports.forEach(status -> table.addRow(
                status.id(),
                status.group(),
                status.database(),
                status.state(),
                TextFormat.formatPercent(status.progress()),
                formatSeconds(status.lagSeconds())));
        return table.toString();
    }
}
