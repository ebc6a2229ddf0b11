package io.quorate.node.replica;

import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/** Runs inputs on the replication thread, and a poll after them. The simulator has another implementation. */
interface InputExecutor extends Executor {
    Future<?> scheduleInput(Runnable input, long delayNanos);

    /** Must be called on the replication thread, outside the protocol. */
    void runInput(Runnable input);
}
