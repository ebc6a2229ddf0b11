package io.quorate.transaction;

import io.quorate.language.runtime.ExecutionControl;
import java.time.Duration;

/** A statement that takes locks, and how long it waits for each. */
public record LockRequester(
        LockOwner owner, ExecutionControl control, Duration rowLockTimeout, Duration tableLockTimeout) {}
