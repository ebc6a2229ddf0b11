package io.quorate.language.runtime;

import java.util.concurrent.Executor;

/**
 * The properties of a client connection.
 *
 * @param foundRows whether UPDATE reports matched rows instead of changed rows
 * @param eventLoop the single thread that calls the session and receives each statement's terminal call
 * @param closeConnection called from any thread by KILL CONNECTION
 */
public record SessionOptions(
        long connectionId,
        String user,
        String host,
        Role role,
        boolean foundRows,
        Executor eventLoop,
        Runnable closeConnection) {}
