package io.quorate.cli;

import io.quorate.cli.common.BaseCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate help COMMAND...}, another spelling of {@code quorate COMMAND... --help}. */
@Command(name = "help", description = "Print the help of a command.")
final class HelpCommand extends BaseCommand implements Callable<Integer> {
    @Parameters(paramLabel = "COMMAND", description = "A command, such as: migration start.")
    private List<String> commandNames = new ArrayList<>();

    @Override
    public Integer call() {
        String[] arguments =
                Stream.concat(commandNames.stream(), Stream.of("--help")).toArray(String[]::new);
        return Main.createCommandLine(arguments)
                .setOut(getOut())
                .setErr(getErr())
                .execute(arguments);
    }
}
