package io.quorate.workload.load;

import io.quorate.workload.Findings;

/** The failures and wrong answers that the load saw. Thread-safe. */
public final class LoadFindings {
    /**
     * The findings of each kind.
     *
     * @param unknownWrites writes whose reply was lost; they are not sent again
     * @param failedWrites writes that got a definite error that is not retryable
     * @param lostRows writes that found no row although none of its deletes was sent
     * @param failedReads reads that failed on a node with no injected fault
     * @param wrongLayouts reads that mixed layouts or went back to the old one
     * @param wrongRows reads that missed a row or returned values that no client wrote
     */
    public record Summary(
            Findings.Summary unknownWrites,
            Findings.Summary failedWrites,
            Findings.Summary retriedWrites,
            Findings.Summary lostRows,
            Findings.Summary failedReads,
            Findings.Summary wrongLayouts,
            Findings.Summary wrongRows) {}

    final Findings unknownWrites = new Findings();
    final Findings failedWrites = new Findings();
    final Findings retriedWrites = new Findings();
    final Findings lostRows = new Findings();
    final Findings failedReads = new Findings();
    final Findings wrongLayouts = new Findings();
    final Findings wrongRows = new Findings();

    Summary summarize() {
        return new Summary(
                unknownWrites.summarize(),
                failedWrites.summarize(),
                retriedWrites.summarize(),
                lostRows.summarize(),
                failedReads.summarize(),
                wrongLayouts.summarize(),
                wrongRows.summarize());
    }
}
