# The tests' MySQL server sometimes failed to restart

A model saw `ImportIT.importsEveryTypeUnderWritesAndCrashes` fail once on a loaded machine.

After `MysqlServer.killAndRestart`, mysqld aborted with "Another process with pid 9923 is using unix socket file". The killed server
had left its pid in `socket.lock`, and the machine, with `pid_max` 32768, had evidently reused that number.

`MysqlServer` now deletes the file before each start, when its previous process has ended. No assertion, limit or workload changed.
`ImportIT` passed afterwards; no test forces the reuse of a pid.
