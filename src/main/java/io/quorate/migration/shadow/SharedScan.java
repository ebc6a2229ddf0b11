package io.quorate.migration.shadow;

import io.quorate.migration.sort.KeyRange;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Experiment (journal/shared-build.md): each voter scans every n-th range of the primary's plan and fetches the files
 * of the other ranges. A range whose owner is slow or unreachable is scanned locally.
 */
public final class SharedScan {
    private static final Logger LOG = LoggerFactory.getLogger(SharedScan.class);
    private static final int CHUNK_BYTES = 256 << 10;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long CAPTURE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final Map<Long, Path> EXPORT_DIRECTORIES = new ConcurrentHashMap<>();
    private static volatile @Nullable BuildPeers processPeers;

    private final BuildContext context;
    private final BuildPeers peers;
    private final List<String> voters;
    private final Path exportDirectory;
    private final Set<String> abandonedPeers = ConcurrentHashMap.newKeySet();
    private final AtomicLong fetchedBytes = new AtomicLong();
    private final AtomicLong fetchedRangeCount = new AtomicLong();

    /** The delta covers every change above this index. */
    private final long captureIndex;

    /** Every scan of this node sees every change up to this index. */
    private final long minimumScanIndex;

    private SharedScan(BuildContext context, BuildPeers peers) throws IOException {
        this.context = context;
        this.peers = peers;
        voters = peers.listVoters();
        exportDirectory = Files.createTempDirectory(context.tasks().getDirectory(), "export");
        EXPORT_DIRECTORIES.put(context.environment().plan().migrationId(), exportDirectory);
        captureIndex = getAppliedIndex();
        // Peers can use a scan only if it follows the start of their own capture.
        context.environment().throttle().sleep(CAPTURE_MARGIN_NANOS);
        minimumScanIndex = getAppliedIndex();
    }

    public static void setPeers(BuildPeers peers) {
        processPeers = peers;
    }

    static @Nullable SharedScan open(BuildContext context) throws IOException {
        BuildPeers peers = processPeers;
        return peers == null || peers.listVoters().isEmpty() ? null : new SharedScan(context, peers);
    }

    /** Returns a marker byte and a chunk of an exported file, or nothing if there is no such file. */
    public static byte[] answerRequest(byte[] request) {
        ByteReader reader = new ByteReader(request);
        Path directory = EXPORT_DIRECTORIES.get(reader.readVarLong());
        String name = reader.readString();
        if (directory == null || !isPlainName(name)) {
            return new byte[0];
        }
        try (InputStream input = Files.newInputStream(directory.resolve(name))) {
            input.skipNBytes(reader.readVarLong());
            byte[] response = new byte[1 + Math.min(CHUNK_BYTES, input.available())];
            return input.readNBytes(response, 1, response.length - 1) == response.length - 1 ? response : new byte[0];
        } catch (IOException e) {
            return new byte[0];
        }
    }

    private static boolean isPlainName(String name) {
        return name.matches("\\w[\\w.-]*");
    }

    List<KeyRange> planRanges() throws IOException {
        String primary = peers.findPrimary();
        byte[] plan = primary == null ? null : waitForRecord(primary, "plan");
        ByteReader reader = plan == null ? null : new ByteReader(plan);
        // A plan ends at the last key that its author saw, so it too must follow the start of the local capture.
        List<KeyRange> ranges = reader == null || reader.readVarLong() < captureIndex
                ? context.planRanges("scan", context.keyspaces().source(), null)
                : context.tasks().planRanges("scan", () -> KeyRange.readRanges(reader));
        ByteWriter record = new ByteWriter();
        record.writeVarLong(minimumScanIndex);
        KeyRange.writeRanges(ranges, record);
        exportRecord("plan", record.toByteArray());
        return ranges;
    }

    boolean isOwnRange(int number) {
        return getOwner(number).equals(peers.getLocalNode());
    }

    private String getOwner(int number) {
        return voters.get(number % voters.size());
    }

    /** Links the files, because ingestion moves them. */
    void exportRange(int number, KeyRange range) throws IOException {
        String prefix = getSegmentPrefix(number);
        Path directory = context.tasks().getDirectory();
        String[] names = Objects.requireNonNull(directory.toFile().list((_, name) -> name.startsWith(prefix)));
        ByteWriter record = new ByteWriter();
        record.writeVarLong(minimumScanIndex);
        record.writeVarLong(context.environment().callOnApplyThread(_ -> getAppliedIndex()));
        record.writeVarLong(names.length);
        for (String name : names) {
            Files.createLink(exportDirectory.resolve(name), directory.resolve(name));
            record.writeString(name);
        }
        for (int segment = 0; context.tasks().isCompleted(prefix + segment); segment++) {
            record.writeString(HexFormat.of().formatHex(context.tasks().getResult(prefix + segment)));
        }
        record.writeString("");
        exportRecord(getRecordName(number, range), record.toByteArray());
    }

    /** Records the segments of a peer's range as completed tasks, or does nothing. */
    void importRange(int number, KeyRange range) throws IOException {
        String owner = getOwner(number);
        String prefix = getSegmentPrefix(number);
        byte[] bytes = waitForRecord(owner, getRecordName(number, range));
        if (bytes == null) {
            return;
        }
        ByteReader record = new ByteReader(bytes);
        if (record.readVarLong() < captureIndex) {
            return;
        }
        long maximumScanIndex = record.readVarLong();
        List<Path> files = new ArrayList<>();
        for (long remaining = record.readVarLong(); remaining > 0; remaining--) {
            String name = record.readString();
            if (!isPlainName(name) || !downloadFile(owner, name, exportDirectory.resolve("in-" + name))) {
                return;
            }
            files.add(context.tasks().getDirectory().resolve(name));
        }
        for (Path file : files) {
            Files.move(exportDirectory.resolve("in-" + file.getFileName()), file, StandardCopyOption.REPLACE_EXISTING);
        }
        while (getAppliedIndex() < maximumScanIndex) {
            context.environment().throttle().sleep(POLL_NANOS);
        }
        int segment = 0;
        for (String result = record.readString(); !result.isEmpty(); result = record.readString()) {
            context.tasks().recordResult(prefix + segment++, HexFormat.of().parseHex(result));
        }
        fetchedRangeCount.incrementAndGet();
    }

    void logSummary(int rangeCount) {
        LOG.info(
                "shared scan: ranges={}, fetched_ranges={}, fetched_bytes={}, abandoned_peers={}",
                rangeCount,
                fetchedRangeCount,
                fetchedBytes,
                abandonedPeers);
    }

    private boolean downloadFile(String peer, String name, Path target) throws IOException {
        try (FileOutputStream output = new FileOutputStream(target.toFile())) {
            for (long offset = 0; ; offset += CHUNK_BYTES) {
                byte[] chunk = fetchChunk(peer, name, offset);
                if (chunk == null) {
                    return false;
                }
                output.write(chunk);
                if (chunk.length < CHUNK_BYTES) {
                    output.getFD().sync();
                    return true;
                }
            }
        }
    }

    private byte @Nullable [] waitForRecord(String peer, String name) {
        long startNanos = System.nanoTime();
        while (!peer.equals(peers.getLocalNode()) && !abandonedPeers.contains(peer)) {
            byte[] record = fetchChunk(peer, name, 0);
            if (record != null) {
                return record;
            }
            if (System.nanoTime() - startNanos > PEER_TIMEOUT_NANOS) {
                abandonedPeers.add(peer);
            }
            context.environment().throttle().sleep(POLL_NANOS);
        }
        return null;
    }

    private byte @Nullable [] fetchChunk(String peer, String name, long offset) {
        ByteWriter request = new ByteWriter();
        request.writeVarLong(context.environment().plan().migrationId());
        request.writeString(name);
        request.writeVarLong(offset);
        try {
            byte[] response = peers.sendRequest(peer, request.toByteArray());
            fetchedBytes.addAndGet(response.length);
            return response.length == 0 ? null : Arrays.copyOfRange(response, 1, response.length);
        } catch (IOException e) {
            abandonedPeers.add(peer);
            return null;
        }
    }

    private void exportRecord(String name, byte[] record) throws IOException {
        Files.move(Files.write(exportDirectory.resolve("." + name), record), exportDirectory.resolve(name));
    }

    private long getAppliedIndex() {
        return context.environment().store().getAppliedIndex();
    }

    static String getSegmentPrefix(int number) {
        return "segment-" + number + "-";
    }

    private static String getRecordName(int number, KeyRange range) {
        return "range-" + number + "-" + UUID.nameUUIDFromBytes(encodeRanges(List.of(range)));
    }

    private static byte[] encodeRanges(List<KeyRange> ranges) {
        ByteWriter writer = new ByteWriter();
        KeyRange.writeRanges(ranges, writer);
        return writer.toByteArray();
    }
}
