package io.quorate.cli.migration;

import picocli.CommandLine.Option;

/** The option that the commands {@code start}, {@code retry} and {@code revert} share. */
final class DataLossOption {
    @Option(
            names = "--accept-data-loss",
            description =
                    "Round values as MySQL does, and let a revert drop the values of an added column. Otherwise such a row does not fit.")
    private boolean isAccepted;

    boolean isAccepted() {
        return isAccepted;
    }
}
