package io.quorate.cli.bench;

import picocli.CommandLine.Option;

/** A benchmark that can run as if its table were far larger than the memory of the nodes. */
abstract class ColdBenchCommand extends GroupBenchCommand {
    @Option(
            names = "--cold",
            description = "Keep the table files out of the page cache while the load runs. Needs --node-memory.")
    private boolean cold;

    @Override
    final boolean isCold() {
        return cold;
    }
}
