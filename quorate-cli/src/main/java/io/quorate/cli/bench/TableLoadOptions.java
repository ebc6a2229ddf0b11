package io.quorate.cli.bench;

import static io.quorate.cli.common.OptionChecks.requireAtLeast;

import io.quorate.workload.bench.BenchSettings;
import io.quorate.workload.load.LoadSettings;
import io.quorate.workload.load.RemoteReader;
import io.quorate.workload.load.WriteMix;
import io.quorate.workload.table.TableChange;
import io.quorate.workload.table.TableParameters;
import io.quorate.workload.table.TableShape;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The options that describe the orders table and its load. The defaults are the main job's. */
final class TableLoadOptions {
    @Option(names = "--rows", paramLabel = "N", description = "Rows loaded (default: ${DEFAULT-VALUE}).")
    private int rowCount = 3_000_000;

    @Option(
            names = "--shape",
            paramLabel = "SHAPE",
            description = "The table: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private TableShape shape;

    @Option(
            names = "--change",
            paramLabel = "KIND",
            description =
                    "The layout change: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}). All work on --shape extended.")
    private TableChange change = TableChange.MAIN_JOB;

    @Option(
            names = "--writes-per-second",
            paramLabel = "N",
            description = "Offered writes (default: ${DEFAULT-VALUE}).")
    private int writesPerSecond = LoadSettings.PEAK_WRITES_PER_SECOND;

    @Option(names = "--reads-per-second", paramLabel = "N", description = "Offered reads (default: ${DEFAULT-VALUE}).")
    private int readsPerSecond = LoadSettings.PEAK_READS_PER_SECOND;

    @Option(
            names = "--write-connections",
            paramLabel = "N",
            description =
                    "Default: 600 at the default rate on one machine, scaled with the rate and the round-trip time.")
    private int writeConnectionCount;

    @Option(
            names = "--read-connections",
            paramLabel = "N",
            description =
                    "Default: 175 at the default rate on one machine, scaled with the rate and the round-trip time.")
    private int readConnectionCount;

    @Option(
            names = "--standby-connections",
            paramLabel = "N",
            description =
                    "Idle connections that the writers keep to each replica, as with a pool for each node. Default: 0.")
    private int standbyConnectionCount;

    @Option(
            names = "--write-mix",
            paramLabel = "MIX",
            description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private WriteMix writeMix = WriteMix.STANDARD;

    @Option(names = "--writes-per-transaction", paramLabel = "N", description = "Default: 1, which is autocommit.")
    private int writesPerTransaction = 1;

    @Option(names = "--text-protocol", description = "Send statements as text instead of preparing them on the server.")
    private boolean textProtocol;

    @Option(
            names = "--warm-up",
            paramLabel = "DURATION",
            description =
                    "Time under load before measuring, and then again for the latency before a migration (default: 10s).")
    private Duration warmUp = Duration.ofSeconds(10);

    @Option(
            names = "--no-verify",
            description = "Skip the final scan of the table, for tuning. The run is then not valid.")
    private boolean skipsVerification;

    TableLoadOptions() {
        this(TableShape.ORDERS);
    }

    TableLoadOptions(TableShape defaultShape) {
        shape = defaultShape;
    }

    TableLoadOptions(int defaultRowCount) {
        this();
        rowCount = defaultRowCount;
    }

    BenchSettings createSettings(WorkloadCommand command) {
        return createSettings(command, Duration.ZERO, _ -> List.of());
    }

    BenchSettings createSettings(
            WorkloadCommand command, Duration coolDown, Function<TableParameters, List<RemoteReader>> remoteReaders) {
        LoadSettings load = new LoadSettings(
                requireAtLeast("--writes-per-second", writesPerSecond, 0),
                requireAtLeast("--reads-per-second", readsPerSecond, 0),
                requireAtLeast("--write-connections", writeConnectionCount, 0),
                requireAtLeast("--read-connections", readConnectionCount, 0),
                requireAtLeast("--standby-connections", standbyConnectionCount, 0),
                writeMix,
                requireAtLeast("--writes-per-transaction", writesPerTransaction, 1),
                textProtocol);
        return new BenchSettings(
                shape,
                change,
                requireAtLeast("--rows", rowCount, 1),
                command.seed,
                load,
                warmUp,
                coolDown,
                !skipsVerification,
                command.isCold(),
                command.getReportDeadline(),
                remoteReaders,
                command::logProgress);
    }
}
