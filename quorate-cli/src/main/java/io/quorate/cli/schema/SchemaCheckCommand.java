package io.quorate.cli.schema;

import io.quorate.base.OperationException;
import io.quorate.cli.common.BaseCommand;
import io.quorate.cli.common.TextTable;
import io.quorate.platform.TextFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        description = "List everything in a MySQL dump that Quorate does not support. Exits with 1 if there is any.")
final class SchemaCheckCommand extends BaseCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Output of mysqldump, or another SQL script, in UTF-8.")
    private Path file = Path.of("");

    @Override
    public Integer call() {
        DumpChecker.Report report;
        try (InputStream input = TextFiles.openText(file)) {
            report = DumpChecker.checkDump(input);
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot read " + file, e);
        }
        TextTable table = new TextTable("LINE", "STATEMENT", "ERROR", "MESSAGE");
        report.problems()
                .forEach(problem ->
                        table.addRow(problem.line(), problem.statement(), problem.errorCode(), problem.message()));
        String summary = "statements=%d problems=%d"
                .formatted(report.statementCount(), report.problems().size());
        printResult(
                report, report.problems().isEmpty() ? summary : table.toString().stripTrailing() + "\n" + summary);
        return report.problems().isEmpty() ? 0 : 1;
    }
}
