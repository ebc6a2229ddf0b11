# A source with `--no-defaults` is writable after its restart

**Open.** A model that tested membership reproduced this limit of [the completion](../import-completion.md) with `membership/known-a8-no-defaults-source-is-writable`.
`import complete` accepts a persisted `super_read_only`, which such a server ignores at its next start.

**Attempt.** Two MySQL 8.4.2 servers, one with `--no-defaults` and one with an empty option file, were compared in all global variables and their origins, the status, the error log,
and the file, statement and memory instruments of `performance_schema`. Only ids and counters of connections and allocations differed. The import's account cannot change the source.

So the completion can only refuse every server that has no setting from an option file. That includes correct ones, such as the script's control, and was not done.

**Meanwhile.** `import start` warns about such a server, and the guide names the option. `--super-read-only` on its command line is safe.

**Test.** `keepsSourceWithoutOptionFilesReadOnly` of `ImportCompletionIT` is expected to fail.
