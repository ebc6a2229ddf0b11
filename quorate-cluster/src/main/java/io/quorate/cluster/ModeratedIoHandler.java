package io.quorate.cluster;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.quorate.platform.Tune;
import java.util.concurrent.locks.LockSupport;

/** An experiment: polls at most once in each tick. */
final class ModeratedIoHandler implements IoHandler {
    private final IoHandler handler;
    private final String setting;
    private long pollNanos = System.nanoTime();

    ModeratedIoHandler(IoHandler handler, String name) {
        this.handler = handler;
        setting = "tick." + name;
    }

    @Override
    public void initialize() {
        handler.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        long remainingNanos = (long) (1000 * Tune.get(setting, 0)) - (System.nanoTime() - pollNanos);
        if (remainingNanos > 50_000 && context.canBlock()) {
            LockSupport.parkNanos(remainingNanos);
        }
        pollNanos = System.nanoTime();
        return handler.run(context);
    }

    @Override
    public void prepareToDestroy() {
        handler.prepareToDestroy();
    }

    @Override
    public void destroy() {
        handler.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return handler.register(handle);
    }

    @Override
    public void wakeup() {
        handler.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return handler.isCompatible(handleType);
    }
}
