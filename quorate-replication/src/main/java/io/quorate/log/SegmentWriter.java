package io.quorate.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;

/**
 * Appends frames to one segment, in whole blocks. The last partial block is written again with the next frame; a torn
 * write cannot harm its fsynced bytes, because they are equal in the old and the new content of each sector.
 */
final class SegmentWriter implements Closeable {
    static final int BUFFER_BYTES = 256 << 10;

    /** The memory that writers share. Two writers are open at once, for segments with consecutive sequences. */
    record Buffers(ByteBuffer frame, ByteBuffer blocks) {
        static Buffers allocate() {
            return new Buffers(ByteBuffer.allocate(BUFFER_BYTES), DirectIo.allocateBuffer(2 * BUFFER_BYTES));
        }
    }

    private static final byte[] ZERO_BLOCK = new byte[DirectIo.BLOCK_BYTES];

    private final Segment segment;
    private final FileChannel channel;
    private final ByteBuffer frameBuffer;
    private final ByteBuffer blocks;
    private final SpaceWaiter spaceWaiter;
    private final InodeWriter inodeWriter;
    private long durableFileBytes;
    private long blocksOffset;
    private long syncedOffset;
    private long syncedBytes;
    private long syncCount;

    /** Continues {@code segment} at {@code offset}. What precedes it must be durable. */
    SegmentWriter(
            FileOpener opener,
            Segment segment,
            long offset,
            Buffers buffers,
            SpaceWaiter spaceWaiter,
            InodeWriter inodeWriter)
            throws IOException {
        this.inodeWriter = inodeWriter;
        durableFileBytes = segment.getFileBytes();
        this.segment = segment;
        this.spaceWaiter = spaceWaiter;
        frameBuffer = buffers.frame();
        blocks = buffers.blocks().slice((int) (segment.getSequence() % 2) * BUFFER_BYTES, BUFFER_BYTES);
        blocksOffset = DirectIo.getBlockStart(offset);
        syncedOffset = offset;
        channel = opener.openFile(segment.getPath(), StandardOpenOption.WRITE);
        if (offset > 0) {
            try (SegmentReader reader = new SegmentReader(opener, segment.getPath())) {
                blocks.put(reader.readBytes(blocksOffset, (int) (offset - blocksOffset)));
            }
        }
    }

    Segment getSegment() {
        return segment;
    }

    long getOffset() {
        return blocksOffset + blocks.position();
    }

    void appendFrame(Frame frame, int encodedSize) throws IOException {
        if (encodedSize <= frameBuffer.capacity()) {
            FrameCodec.encode(frame, segment.getSalt(), syncedOffset, frameBuffer);
            appendBytes(frameBuffer);
        } else {
            for (ByteBuffer part : FrameCodec.encodeParts(frame, segment.getSalt(), syncedOffset)) {
                appendBytes(part);
            }
        }
    }

    private void appendBytes(ByteBuffer bytes) throws IOException {
        for (int start = 0; start < bytes.limit(); ) {
            int count = Math.min(bytes.limit() - start, blocks.remaining());
            blocks.put(bytes.array(), bytes.arrayOffset() + start, count);
            start += count;
            if (!blocks.hasRemaining()) {
                writeBlocks();
            }
        }
    }

    void syncFrames() throws IOException {
        if (syncedOffset < getOffset()) {
            writeBlocks();
            if (getOffset() > durableFileBytes) {
                inodeWriter.writeInodes();
                durableFileBytes = DirectIo.getBlockStart(getOffset() + DirectIo.BLOCK_BYTES - 1);
            }
            channel.force(false);
            syncedBytes += getOffset() - syncedOffset;
            syncCount++;
            syncedOffset = getOffset();
        }
    }

    long getMeanBytesPerSync() {
        return syncedBytes / Math.max(1, syncCount);
    }

    private void writeBlocks() throws IOException {
        int usedBytes = blocks.position();
        int paddedBytes = DirectIo.alignUp(usedBytes, DirectIo.BLOCK_BYTES);
        blocks.put(usedBytes, ZERO_BLOCK, 0, paddedBytes - usedBytes);
        spaceWaiter.runWhenSpaceAllows(() -> DirectIo.writeFully(channel, blocks.slice(0, paddedBytes), blocksOffset));
        int completeBytes = (int) DirectIo.getBlockStart(usedBytes);
        blocks.flip().position(completeBytes).compact();
        blocksOffset += completeBytes;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
