package io.quorate.mysql.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a connection had read, or that were in transit on a router's stream, when it stopped reading. They
 * stay encoded, because small packets take many times their size on the heap. Confined to the connection's event loop.
 */
final class DeferredInput {
    private final ByteBufAllocator allocator;
    private final MemoryPool memory;
    private @Nullable ByteBuf buffer;

    DeferredInput(ByteBufAllocator allocator, MemoryPool memory) {
        this.allocator = allocator;
        this.memory = memory;
    }

    boolean isEmpty() {
        return buffer == null;
    }

    /** Consumes {@code input}, or throws error 1041 and leaves it unread. */
    void appendInput(ByteBuf input) {
        memory.reserveMemory(input.readableBytes());
        if (buffer == null) {
            buffer = allocator.directBuffer(input.readableBytes());
        }
        buffer.writeBytes(input);
    }

    /** Passes the bytes to {@code reader}, which may call {@link #clear}, and keeps those that it leaves unread. */
    void readInput(Consumer<ByteBuf> reader) {
        if (buffer != null) {
            ByteBuf input = buffer.retain();
            try {
                reader.accept(input);
                if (!input.isReadable()) {
                    clear();
                }
            } finally {
                input.release();
            }
        }
    }

    void clear() {
        if (buffer != null) {
            memory.releaseMemory(buffer.writerIndex());
            buffer.release();
            buffer = null;
        }
    }
}
