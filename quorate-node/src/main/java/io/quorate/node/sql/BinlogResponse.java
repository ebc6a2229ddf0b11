package io.quorate.node.sql;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.node.binlog.DumpTarget;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Passes a stream of the binary log to the client of one session, or to its router. */
final class BinlogResponse implements DumpTarget {
    private final ResponseWriter response;
    private final ResponseTarget target;
    private final Channel channel;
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
    public void sendPackets(byte[] packets) {
        for (int offset = 0; offset < packets.length; offset += ResponseWriter.PART_BYTES) {
            if (!lastWrite.awaitUninterruptibly().isSuccess()) {
                throw ResponseWriter.createClosedError();
            }
            int end = Math.min(packets.length, offset + ResponseWriter.PART_BYTES);
            lastWrite = target.sendPart(
                    end - offset == packets.length ? packets : Arrays.copyOfRange(packets, offset, end), offset == 0);
        }
    }

    @Override
    public void finishStream(int nextSequenceId, @Nullable SqlException error) {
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
