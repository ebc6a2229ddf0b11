package io.quorate.log;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Reads and validates the frames of one segment file. Confined to the thread that creates it. */
final class SegmentReader implements Closeable {
    private static final int WINDOW_BYTES = 256 << 10;

    /** A valid frame. When it was written, the segment was durable up to {@code syncedOffset}. */
    record StoredFrame(Frame frame, long salt, long syncedOffset, long endOffset) {}

    private final FileChannel channel;
    private final long fileBytes;
    private final Arena arena;
    private final ByteBuffer window;
    private long windowOffset;
    private boolean hasUnreadableBlocks;

    SegmentReader(FileOpener opener, Path path) throws IOException {
        channel = opener.openFile(path, StandardOpenOption.READ);
        fileBytes = channel.size();
        arena = Arena.ofConfined();
        window = arena.allocate(WINDOW_BYTES, DirectIo.BLOCK_BYTES)
                .asByteBuffer()
                .limit(0);
    }

    /** Returns the frame at offset 0, whatever its salt, or null if it is invalid. */
    @Nullable
    StoredFrame readFirstFrame() throws IOException {
        return readFrame(0, readSalt(0));
    }

    /** Returns the frame at {@code offset}, or null if no valid frame with {@code salt} starts there. */
    @Nullable
    StoredFrame readFrame(long offset, long salt) throws IOException {
        long maxBodyBytes = fileBytes - offset - FrameCodec.PREFIX_BYTES;
        if (maxBodyBytes < 0) {
            return null;
        }
        int bodyBytes = readBodySize(offset);
        if (readLong(offset + FrameCodec.SALT_OFFSET) != salt || bodyBytes <= 0 || bodyBytes > maxBodyBytes) {
            return null;
        }
        ByteBuffer frame = readBytes(offset, FrameCodec.PREFIX_BYTES + bodyBytes);
        if (frame.getInt(0) != FrameCodec.computeChecksum(frame, frame.capacity())) {
            return null;
        }
        return new StoredFrame(
                FrameCodec.decodeBody(frame.slice(FrameCodec.PREFIX_BYTES, bodyBytes)),
                salt,
                frame.getLong(FrameCodec.SYNCED_OFFSET),
                offset + FrameCodec.getPaddedSize(bodyBytes));
    }

    /** Returns the highest fsynced offset that a valid frame after {@code offset} records, or -1 if there is none. */
    long findHighestSyncedOffset(long offset, long salt) throws IOException {
        long highestOffset = -1;
        for (long position = offset; position < fileBytes; ) {
            StoredFrame stored = readFrame(position, salt);
            highestOffset = stored == null ? highestOffset : stored.syncedOffset();
            position = stored == null ? findCandidateFrame(position + FrameCodec.ALIGNMENT, salt) : stored.endOffset();
        }
        return highestOffset;
    }

    /** Returns the first offset from {@code offset} on whose salt field matches, or the file size. */
    private long findCandidateFrame(long offset, long salt) throws IOException {
        long position = offset + FrameCodec.SALT_OFFSET;
        while (position + Long.BYTES <= fileBytes) {
            int start = loadWindow(position);
            // This runs once, before it is compiled, and an array is much faster to interpret than a buffer.
            long[] words = new long[(window.limit() - start) / Long.BYTES];
            window.slice(start, window.limit() - start).asLongBuffer().get(words);
            for (long word : words) {
                if (word == salt) {
                    return position - FrameCodec.SALT_OFFSET;
                }
                position += Long.BYTES;
            }
        }
        return fileBytes;
    }

    ByteBuffer readBytes(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        for (int copiedBytes = 0; copiedBytes < length; ) {
            int start = loadWindow(offset + copiedBytes);
            int count = Math.min(length - copiedBytes, window.limit() - start);
            window.get(start, bytes, copiedBytes, count);
            copiedBytes += count;
        }
        return ByteBuffer.wrap(bytes);
    }

    /** Returns the length field of the frame at {@code offset}, valid or not, or 0 beyond the end of the file. */
    int readBodySize(long offset) throws IOException {
        return offset + FrameCodec.PREFIX_BYTES > fileBytes
                ? 0
                : window.getInt(loadWindow(offset + FrameCodec.LENGTH_OFFSET));
    }

    /** Returns the salt field of the frame at {@code offset}, valid or not, or 0 beyond the end of the file. */
    long readSalt(long offset) throws IOException {
        return offset + FrameCodec.PREFIX_BYTES > fileBytes ? 0 : readLong(offset + FrameCodec.SALT_OFFSET);
    }

    /** Returns whether the disk has failed to read a block, which then appeared as invalid bytes. */
    boolean hasUnreadableBlocks() {
        return hasUnreadableBlocks;
    }

    private long readLong(long offset) throws IOException {
        return window.getLong(loadWindow(offset));
    }

    /** Returns the index of the byte at {@code offset} in the window. An aligned field never spans two windows. */
    private int loadWindow(long offset) throws IOException {
        if (offset < windowOffset || offset >= windowOffset + window.limit()) {
            windowOffset = DirectIo.getBlockStart(offset);
            // A starting node reads only the header of most segments.
            window.clear().limit(windowOffset == 0 ? DirectIo.BLOCK_BYTES : WINDOW_BYTES);
            hasUnreadableBlocks |= !DirectIo.readBlocks(channel, window, windowOffset);
            if (offset >= windowOffset + window.flip().limit()) {
                throw new EOFException("cannot read segment: offset=%d, file size=%d".formatted(offset, fileBytes));
            }
        }
        return (int) (offset - windowOffset);
    }

    @Override
    public void close() throws IOException {
        arena.close();
        channel.close();
    }
}
