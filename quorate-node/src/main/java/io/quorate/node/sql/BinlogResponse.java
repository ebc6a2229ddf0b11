package io.quorate.node.sql;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.node.binlog.DumpTarget;
import io.quorate.node.disk.DiskMeter;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Passes a stream of the binary log to the client of one session, or to its router. */
final class BinlogResponse implements DumpTarget {
    private static final long POLL_INTERVAL_MILLIS = 5;

    private final ResponseWriter response;
    private final ResponseTarget target;
    private final Channel channel;
    private final SpillFile spillFile = new SpillFile(DiskMeter::measureTemporarySpace);
    private ChannelFuture lastWrite;

    BinlogResponse(ResponseWriter response, ResponseTarget target, Channel channel) {
        this.response = response;
        this.target = target;
        this.channel = channel;
        lastWrite = channel.newSucceededFuture();
    }

    @Override
    public boolean isOpen() {
        return channel.isActive();
    }

    @Override
    public void sendPackets(byte[] packets, BooleanSupplier mustNotWait) {
        int offset = 0;
        while (offset < packets.length || !spillFile.isEmpty()) {
            // One wait is enough to know that the client is slow.
            boolean isSlow = !spillFile.isEmpty() || !lastWrite.awaitUninterruptibly(POLL_INTERVAL_MILLIS);
            if (isSlow && mustNotWait.getAsBoolean() && spillFile.tryAppend(packets, offset)) {
                return;
            }
            if (!lastWrite.awaitUninterruptibly(POLL_INTERVAL_MILLIS)) {
                continue;
            }
            if (!lastWrite.isSuccess()) {
                throw ResponseWriter.createClosedError();
            } else if (!spillFile.isEmpty()) {
                lastWrite = target.sendPart(spillFile.removeBytes(ResponseWriter.PART_BYTES), false);
            } else {
                int end = Math.min(packets.length, offset + ResponseWriter.PART_BYTES);
                lastWrite = target.sendPart(
                        end - offset == packets.length ? packets : Arrays.copyOfRange(packets, offset, end),
                        offset == 0);
                offset = end;
            }
        }
    }

    @Override
    public void finishStream(int nextSequenceId, @Nullable SqlException error) {
        spillFile.close();
        if (channel.eventLoop().isShuttingDown()) {
            return;
        }
        channel.eventLoop().execute(() -> {
            response.beginResponse(nextSequenceId);
            if (error == null) {
                response.sendEnd(0);
                return;
            }
            // Clients reconnect after a lost connection, and some stop after any error.
            if (error.getCode() != ErrorCode.BINLOG_UNREADABLE) {
                var _ = channel.close();
            }
            response.sendError(error);
        });
    }
}
