# Compactions during a migration

**Decision: during a migration, each group of eight flushed files is merged once and stays in level 0, within bounds on the runs and on their space.**
