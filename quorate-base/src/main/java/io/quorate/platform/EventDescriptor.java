package io.quorate.platform;

import java.io.IOException;

/** An eventfd. Nothing reads it, so an {@code epoll} set must watch it edge-triggered. */
public final class EventDescriptor implements AutoCloseable {
    private static final long EFD_CLOEXEC = 0x80000;

    private final int number;

    public EventDescriptor() throws IOException {
        number = (int) SystemCall.EVENTFD2.checkResult(SystemCall.EVENTFD2.invoke(0, EFD_CLOEXEC), "a block reader");
    }

    public int getNumber() {
        return number;
    }

    /** Call it once. A read in flight keeps its own reference. */
    @Override
    public void close() {
        SystemCall.CLOSE.invoke(number, 0);
    }
}
