package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.pacing.WorkerPool;
import io.quorate.migration.shadow.ShadowLayout.Kind;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.store.Keyspace;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.bulk.RangeSplitter;
import io.quorate.store.bulk.VerificationView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.sst.FlushedFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Compares the converted source table with every part of the shadow table at one applied index, and reports the rows
 * that do not fit and the duplicate keys to the conflict set.
 */
final class Verification implements AutoCloseable {
    private static final int MAX_SUSPECTS_PER_TASK = 100;
    /** Some ranges are read through RocksDB, so that verification fails if it reads the files differently. */
    private static final int RANGES_PER_ITERATOR_SCAN = 64;

    @FunctionalInterface
    private interface RangeScanner {
        void scanRange(
                KeyRange range, EntryCursor cursor, WorkMeter meter, Digest[] digests, Consumer<Suspect> suspects)
                throws IOException;
    }

    private final BuildContext context;
    private final VerificationView view;
    private final String name;
    /** A pool of its own, so that closing this verification ends every read of the view. */
    private final WorkerPool workers;

    private boolean isConclusive = true;
    private boolean hasReportedSuspects;

    /** {@code name} identifies the contents of {@code view}. */
    Verification(BuildContext context, VerificationView view, String name) {
        this.context = context;
        this.view = view;
        this.name = name;
        workers = context.environment().throttle().createWorkerPool();
    }

    @Override
    public void close() {
        workers.close();
    }

    /**
     * Returns true if the shadow table matches and every conflict was reported, and false if the verification must be
     * repeated once the conflicts are resolved.
     *
     * @throws IllegalStateException if the shadow table differs from the source
     */
    boolean compareTables() throws IOException {
        List<Part> parts = context.layout().parts();
        List<CompletableFuture<ByteReader>> sourceJobs = submitScans(
                "source",
                context.keyspaces().source(),
                0.5,
                (_, cursor, meter, digests, suspects) -> scanSource(cursor, meter, digests, suspects));
        List<CompletableFuture<ByteReader>> shadowJobs = new ArrayList<>();
        for (Part part : parts) {
            shadowJobs.addAll(submitScans(
                    "part" + part.number(),
                    context.keyspaces().getKeyspace(part),
                    0.5 / parts.size(),
                    (range, cursor, meter, digests, suspects) ->
                            scanPart(part, range, cursor, meter, digests[part.number()], suspects)));
        }
        Digest[] expected = collectResults(sourceJobs);
        Digest[] actual = collectResults(shadowJobs);
        for (Part part : parts) {
            if (!expected[part.number()].matches(actual[part.number()])) {
                if (context.layout().hasKeyOwners() && (!isConclusive || hasUnrepairedKey())) {
                    return false;
                }
                throw new IllegalStateException("verification of keyspace %s failed: %s, expected %s"
                        .formatted(part.keyspaceName(), actual[part.number()], expected[part.number()]));
            }
        }
        if (hasReportedSuspects) {
            // Log replay would not find these conflicts again.
            context.environment().store().flush();
        }
        return isConclusive;
    }

    private List<CompletableFuture<ByteReader>> submitScans(
            String label, Keyspace keyspace, double phaseFraction, RangeScanner scanner) throws IOException {
        String prefix = name + "-" + label;
        KeyspaceView contents = view.getKeyspace(keyspace);
        FlushedFiles files = view instanceof VerificationView.OfCheckpoint ? contents.listFlushedFiles() : null;
        List<KeyRange> ranges = context.tasks()
                .planRanges(prefix, () -> RangeSplitter.splitKeyspace(contents, null, context.limits()::getTaskBytes));
        return workers.submitAll(ranges, (number, range) -> {
            ByteReader result = context.tasks().runTask(prefix + "-" + number, (meter, output) -> {
                try (EntryCursor cursor = files == null || number % RANGES_PER_ITERATOR_SCAN == 0
                        ? contents.openCursor(range)
                        : files.openCursor(range, Long.MAX_VALUE)) {
                    runScan(scanner, range, cursor, meter, output);
                }
            });
            context.progress().addPhaseFraction(phaseFraction / ranges.size());
            return result;
        });
    }

    private void runScan(RangeScanner scanner, KeyRange range, EntryCursor cursor, WorkMeter meter, ByteWriter result)
            throws IOException {
        Digest[] digests = createDigests();
        List<Suspect> suspects = new ArrayList<>();
        scanner.scanRange(range, cursor, meter, digests, suspect -> {
            if (suspects.size() < MAX_SUSPECTS_PER_TASK) {
                suspects.add(suspect);
            }
        });
        for (Digest digest : digests) {
            digest.writeTo(result);
        }
        result.writeList(suspects, suspect -> result.writeSizedBytes(suspect.encode()));
    }

    private Digest[] collectResults(List<CompletableFuture<ByteReader>> jobs) {
        Digest[] totals = createDigests();
        for (ByteReader result : workers.awaitAll(jobs)) {
            for (Digest total : totals) {
                total.addEncoded(result);
            }
            List<Suspect> suspects = result.readList(() -> Suspect.decode(result.readSizedBytes()));
            isConclusive &=
                    suspects.size() < MAX_SUSPECTS_PER_TASK && suspects.stream().noneMatch(this::isPrimaryKeyCollision);
            hasReportedSuspects |= !suspects.isEmpty();
            context.reportSuspects(suspects);
        }
        return totals;
    }

    private void scanSource(EntryCursor source, WorkMeter meter, Digest[] digests, Consumer<Suspect> suspects)
            throws IOException {
        RowEntries entries = new RowEntries(context.layout());

        while (source.advance()) {
            if (entries.convertRow(source) == null) {
                for (int number = 0; number < digests.length; number++) {
                    entries.copyEntry(number, digests[number]);
                }
            } else {
                suspects.accept(Suspect.forUnfitRow(source.copyKey()));
            }
            meter.recordEntry(source.getValueLength());
        }
    }

    private void scanPart(
            Part part, KeyRange range, EntryCursor cursor, WorkMeter meter, Digest digest, Consumer<Suspect> suspects)
            throws IOException {
        KeyspaceView keyspace = view.getKeyspace(context.keyspaces().getKeyspace(part));
        DuplicateDetector detector = new DuplicateDetector(context.layout(), part);
        // Two duplicates can lie on either side of a range boundary.
        byte[] precedingKey = part.mayHaveDuplicates() ? keyspace.findPrecedingKey(range.start()) : null;
        if (precedingKey != null) {
            detector.addKey(precedingKey, precedingKey.length);
        }

        while (cursor.advance()) {
            cursor.copyTo(digest);
            if (part.mayHaveDuplicates() && detector.addKey(cursor.getArray(), cursor.getKeyLength())) {
                suspects.accept(new Suspect(Suspect.Kind.DUPLICATE, part.number(), detector.copyPrefix()));
            }
            meter.recordEntry(cursor.getValueLength());
        }
    }

    /** Rows with the same new primary key share entries, so the digests cannot match. */
    private boolean isPrimaryKeyCollision(Suspect suspect) {
        return context.layout().parts().get(suspect.partNumber()).kind() == Kind.KEY_OWNERS;
    }

    /** Returns whether the view was taken between the end of a primary key collision and its repair. */
    private boolean hasUnrepairedKey() throws IOException {
        KeyspaceView conflicts = view.getKeyspace(context.keyspaces().conflicts());
        KeyspaceView owners = view.getKeyspace(context.keyspaces().parts().getLast());
        for (KeyRange range : RangeSplitter.splitKeyspace(conflicts, null, context.limits()::getTaskBytes)) {
            try (EntryCursor cursor = conflicts.openCursor(range)) {
                while (cursor.advance()) {
                    Suspect suspect = Suspect.decode(cursor.copyKey());
                    if (suspect.kind() == Suspect.Kind.VACATED && owners.hasKeyWithPrefix(suspect.key())) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private Digest[] createDigests() {
        return context.layout().parts().stream().map(_ -> new Digest()).toArray(Digest[]::new);
    }
}
