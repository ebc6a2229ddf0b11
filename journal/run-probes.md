# Probing many runs for one key

**Decision: a row lookup probes the filters of all runs together, in flat arrays and with one cache line for each run.** Measurements follow.
