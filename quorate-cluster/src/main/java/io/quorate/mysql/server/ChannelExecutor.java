package io.quorate.mysql.server;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a channel between event loops, and runs tasks on its present one. Netty would run an operation that is queued
 * during a move on the previous loop, so other threads must reach such a channel only through this class.
 */
final class ChannelExecutor implements Executor {
    private final Channel channel;

    /** Null until the first move. Changes only once the new loop has queued the channel's registration. */
    private volatile @Nullable EventLoop owner;

    private volatile boolean moving;

    ChannelExecutor(Channel channel) {
        this.channel = channel;
    }

    /** Thread-safe. Tasks that are queued during a move may run in another order. */
    @Override
    public void execute(Runnable task) {
        getOwner().execute(() -> runOnOwner(task));
    }

    /** Thread-safe. */
    void closeChannel() {
        Runnable close = () -> {
            var _ = channel.close();
        };
        try {
            // A channel that is closed before its new loop has registered it would notify none of its handlers.
            if (getOwner().inEventLoop() && channel.isRegistered()) {
                close.run();
            } else {
                execute(close);
            }
        } catch (RejectedExecutionException _) {
            // An event loop closes its channels when it shuts down.
        }
    }

    /**
     * Moves the channel to {@code target} if {@code prepareMove} returns true, which is the last code that the present
     * loop runs for it. Must be called on that loop.
     */
    void moveChannel(EventLoop target, BooleanSupplier prepareMove) {
        moveChannel(target, prepareMove, () -> {});
    }

    /** Also runs {@code continuation} on {@code target}, if the channel has moved and is still open. */
    void moveChannel(EventLoop target, BooleanSupplier prepareMove, Runnable continuation) {
        if (moving) {
            return;
        }
        moving = true;
        EventLoop source = channel.eventLoop();
        owner = source;
        channel.deregister().addListener(_ -> {
            if (channel.isOpen() && prepareMove.getAsBoolean()) {
                target.register(channel).addListener(registration -> {
                    if (registration.isSuccess() && channel.isOpen()) {
                        continuation.run();
                    }
                });
                owner = target;
            } else if (channel.isOpen()) {
                // The new registration does not wait for the socket to accept the rest of a partial write.
                source.register(channel).addListener(_ -> channel.flush());
            }
            moving = false;
        });
    }

    private void runOnOwner(Runnable task) {
        if (getOwner().inEventLoop()) {
            task.run();
        } else {
            execute(task);
        }
    }

    private EventLoop getOwner() {
        // In this order, so that a null owner implies that the channel was still on its first loop.
        EventLoop first = channel.eventLoop();
        EventLoop current = owner;
        return current == null ? first : current;
    }
}
