package io.quorate.cli.bench;

import picocli.CommandLine.Command;

/** {@code quorate bench}. */
@Command(
        name = "bench",
        description = "Measure a group under load and faults, and check every answer.",
        subcommands = {
            MainJobCommand.class,
            LongCopyCommand.class,
            ChangesCommand.class,
            LoadCommand.class,
            FailoverGapCommand.class,
            ReplicaDelayCommand.class,
            FaultsCommand.class,
            FleetCommand.class,
            AgentCommand.Supervise.class,
            AgentCommand.Reader.class
        })
public final class BenchCommand {}
