package io.quorate.cli;

import io.quorate.cli.archive.ArchiveCommand;
import io.quorate.cli.bench.BenchCommand;
import io.quorate.cli.bench.DemoCommand;
import io.quorate.cli.common.CommandPreloader;
import io.quorate.cli.common.ErrorReporter;
import io.quorate.cli.importer.ImportCommand;
import io.quorate.cli.migration.MigrationCommand;
import io.quorate.cli.operation.DrainCommand;
import io.quorate.cli.operation.EventsCommand;
import io.quorate.cli.operation.FailoverCommand;
import io.quorate.cli.operation.FaultCommand;
import io.quorate.cli.operation.StatusCommand;
import io.quorate.cli.operation.SwitchoverCommand;
import io.quorate.cli.operation.UndrainCommand;
import io.quorate.cli.recovery.BackupCommand;
import io.quorate.cli.schema.SchemaCommand;
import io.quorate.cli.setup.CertificateCommand;
import io.quorate.cli.setup.CoordinatorCommand;
import io.quorate.cli.setup.CredentialsCommand;
import io.quorate.cli.setup.GroupCommand;
import io.quorate.cli.setup.InitCommand;
import io.quorate.cli.setup.LocalCommand;
import io.quorate.cli.setup.NodeCommand;
import io.quorate.cli.setup.RouterCommand;
import io.quorate.cli.setup.UserCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;

/** The entry point of every command and process. */
@Command(
        name = "quorate",
        description = "A replicated table store with online schema changes and majority failover.",
        footer =
                "%nExit codes: 0 success, 1 failure, 2 invalid usage, 3 refused with nothing changed, 4 outcome unknown.",
        versionProvider = Main.class,
        synopsisSubcommandLabel = "COMMAND")
public final class Main implements IVersionProvider {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            LocalCommand.class,
            InitCommand.class,
            GroupCommand.class,
            NodeCommand.class,
            RouterCommand.class,
            UserCommand.class,
            CoordinatorCommand.class,
            StatusCommand.class,
            EventsCommand.class,
            DrainCommand.class,
            UndrainCommand.class,
            FailoverCommand.class,
            SwitchoverCommand.class,
            MigrationCommand.class,
            ImportCommand.class,
            BackupCommand.class,
            ArchiveCommand.class,
            SchemaCommand.class,
            CertificateCommand.class,
            CredentialsCommand.class,
            FaultCommand.class,
            BenchCommand.class,
            HelpCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Print this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Print the version.")
    boolean versionRequested;

    public static void main(String[] arguments) {
        // picocli would search every jar for Groovy.
        System.setProperty("picocli.disable.closures", "true");
        CommandPreloader.startPreloading(List.of(arguments));
        System.exit(createCommandLine(arguments).execute(arguments));
    }

    /**
     * Registers only the subcommand that {@code arguments} name, if any, because building all of them slows every
     * start.
     */
    public static CommandLine createCommandLine(String... arguments) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .limit(1)
                .toList();
        CommandLine commandLine = new CommandLine(new Main());
        (named.isEmpty() ? SUBCOMMANDS : named).forEach(type -> commandLine.addSubcommand(new CommandLine(type)));
        ErrorReporter errorReporter = new ErrorReporter();
        return commandLine
                .registerConverter(Duration.class, new DurationConverter())
                .registerConverter(Path.class, new PathConverter())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(32)
                .setExecutionStrategy(Main::runCommand)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter);
    }

    /** The JVM replaces the bytes of an argument that it cannot decode, and no command may store the result. */
    private static int runCommand(ParseResult parsed) {
        for (String argument : parsed.originalArgs()) {
            if (argument.contains("\uFFFD")) {
                throw new ParameterException(
                        parsed.asCommandLineList().getLast(),
                        "the argument '%s' is not valid %s; convert it, or set LC_ALL to a locale of its encoding"
                                .formatted(argument, System.getProperty("native.encoding")));
            }
        }
        return new RunLast().execute(parsed);
    }

    @Override
    public String[] getVersion() {
        return new String[] {"quorate " + Main.class.getPackage().getImplementationVersion()};
    }
}
