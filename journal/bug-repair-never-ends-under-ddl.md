# `group repair` does not end beside a periodic TRUNCATE

**Found by** a model that tested the core. **Open, without a test.**

**Symptom.** With 300 tables and one `TRUNCATE` a second, four replicas were still out of service after 76 s. With 100 tables the repair took 11 s. No control ran with 300.

**Cause.** From reading, `BackgroundCheck` discards its whole pass when a keyspace disappears.

**Untried fix.** Append the replacement keyspaces to the pass.
