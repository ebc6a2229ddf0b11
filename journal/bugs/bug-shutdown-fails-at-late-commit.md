# A clean shutdown ended as a failure

A model that tested clients saw it in one of nine `SIGTERM`s of a primary under writes: "stopping node after a failure". The node restarted normally.

The SQL event loops end before apply does. When apply then completed a commit, the session's event loop rejected the task, and the exception stopped the apply
thread. `Transaction.Commit` now drops that task; the session and its connection have already ended. It costs nothing.

`EventLoopShutdownTest` shows it, and failed without the fix.
