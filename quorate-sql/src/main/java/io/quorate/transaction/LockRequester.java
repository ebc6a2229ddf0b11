package io.quorate.transaction;

import io.quorate.language.runtime.ExecutionControl;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A statement that takes locks, and how long it waits for each. {@code account} is null for the node's own work. */
public record LockRequester(
        LockOwner owner,
        ExecutionControl control,
        Duration rowLockTimeout,
        Duration tableLockTimeout,
        @Nullable String account) {}
