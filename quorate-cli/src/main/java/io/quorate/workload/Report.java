package io.quorate.workload;

/** The result of a benchmark. Implementations are records, whose components are the JSON output. */
public interface Report {
    /** Returns whether every check passed. */
    boolean valid();

    String formatText();
}
