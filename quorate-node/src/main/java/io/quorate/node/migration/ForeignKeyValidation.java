package io.quorate.node.migration;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.Deadline;
import io.quorate.base.SqlException;
import io.quorate.log.CommittedLogReader;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.migration.cutover.MigrationController;
import io.quorate.migration.shadow.Conflict;
import io.quorate.node.changes.Change;
import io.quorate.node.changes.ChangeReader;
import io.quorate.node.changes.RowChanges;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.RowConverter;
import io.quorate.store.Cursor;
import io.quorate.store.GroupVersion;
import io.quorate.store.ReadView;
import io.quorate.store.catalog.Catalog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that the new foreign keys of a migration hold in its target layout, without enforcing them (journal/foreign-keys.md). It
 * scans the child's indexes, each batch in a new view, and reads from the log which keys were referenced or removed since the scan
 * began. Every lookup is in one view, so an orphan that it finds has existed. Not thread-safe.
 */
final class ForeignKeyValidation {
    private static final Logger LOG = LoggerFactory.getLogger(ForeignKeyValidation.class);

    /** The result of one batch. */
    enum State {
        /** The view lacks the target layout, because this node's build is not ready. */
        UNREADABLE,
        INCOMPLETE,
        /** The scan is complete and this node's log is checked to its end, but the view shows later entries. */
        AWAITING_LOG,
        /** The batch has found orphans, and the next one looks them up again. */
        BLOCKED,
        /** The keys hold at the index of the view. */
        VALID
    }

    /** How far a batch has checked the changes. */
    private enum CheckExtent {
        PARTIAL,
        /** A primary applies the entries that a majority has, which its own disk may lack. */
        END_OF_LOG,
        END_OF_VIEW
    }

    private final MigrationSpec spec;
    private final Stage.Running build;
    private final LongFunction<CommittedLogReader> logReaders;
    private final RowCodec targetRows;

    /** Null if the stored rows are valid in the target layout. */
    private final @Nullable RowConverter converter;

    private final List<Conflict> orphans = new ArrayList<>();
    private List<ForeignKeyProbe> probes = List.of();
    private long schemaVersion;
    private byte @Nullable [] savedCheckpoint;

    // Invariant: an orphan is in the part of an index that the scan has yet to read, or was caused by an unchecked or
    // unread change.
    private @Nullable ChangeReader reader;
    private final Deque<Change> uncheckedChanges = new ArrayDeque<>();
    private int keyNumber;
    private byte[] nextEntry = {};
    private long scannedEntryCount;

    /** {@code checkpoint} is a result of {@link #encodeCheckpoint} on any node, or null. */
    ForeignKeyValidation(
            MigrationSpec spec,
            Stage.Running build,
            LongFunction<CommittedLogReader> logReaders,
            byte @Nullable [] checkpoint) {
        this.spec = spec;
        this.build = build;
        this.logReaders = logReaders;
        savedCheckpoint = checkpoint;
        MigrationPlan plan = build.plan();
        targetRows = new RowCodec(plan.target());
        converter = plan.getMethod() == MigrationPlan.Method.REWRITE
                ? new RowConverter(
                        plan.source(), plan.target(), spec.zone(), plan.selectConversionVersion(GroupVersion.V4))
                : null;
    }

    /** Returns the orphans that the last batch has found. */
    List<Conflict> listOrphans() {
        return List.copyOf(orphans);
    }

    /** Returns the index entries that were scanned for all keys. */
    long getScannedEntryCount() {
        return scannedEntryCount;
    }

    boolean isScanComplete() {
        return reader != null && keyNumber == probes.size();
    }

    /**
     * Checks the changes up to the index of {@code view}, and then scans up to {@code maxEntryCount} entries. Returns soon after {@code deadline}.
     *
     * @throws SqlException if a parent no longer exists or fits
     */
    State runBatch(ReadView view, long maxEntryCount, Deadline deadline) {
        if (!view.canRead(build.plan().target())) {
            return State.UNREADABLE;
        }
        orphans.clear();
        resolveParents(view);
        CheckExtent extent = checkChanges(view, deadline);
        if (extent != CheckExtent.PARTIAL && !isScanComplete()) {
            scanEntries(view, maxEntryCount, deadline);
        }
        if (!orphans.isEmpty()) {
            return State.BLOCKED;
        }
        if (extent == CheckExtent.PARTIAL || !isScanComplete()) {
            return State.INCOMPLETE;
        }
        return extent == CheckExtent.END_OF_VIEW ? State.VALID : State.AWAITING_LOG;
    }

    private void resolveParents(ReadView view) {
        Catalog catalog = view.getCatalog();
        if (reader != null && catalog.getSchemaVersion() == schemaVersion) {
            return;
        }
        List<Long> previousIds = listParentKeyspaceIds();
        probes = spec.listValidatedKeys(build.plan()).stream()
                .map(key -> {
                    ForeignKeyLink link = catalog.findLink(build.plan().target(), key);
                    if (link == null) {
                        throw key.createMissingParentError();
                    }
                    return new ForeignKeyProbe(catalog, link);
                })
                .toList();
        schemaVersion = catalog.getSchemaVersion();
        if (!listParentKeyspaceIds().equals(previousIds) && !tryResume()) {
            restartScan(view);
        }
    }

    private List<Long> listParentKeyspaceIds() {
        return probes.stream().map(ForeignKeyProbe::getParentKeyspaceId).toList();
    }

    private void restartScan(ReadView view) {
        reader = new ChangeReader(logReaders.apply(view.getAppliedIndex() + 1));
        uncheckedChanges.clear();
        keyNumber = 0;
        nextEntry = new byte[0];
        scannedEntryCount = 0;
    }

    private CheckExtent checkChanges(ReadView view, Deadline deadline) {
        do {
            while (!uncheckedChanges.isEmpty()) {
                if (uncheckedChanges.getFirst().effect() instanceof RowChanges rows) {
                    rows.visitRows((row, _) -> checkRow(view, row));
                }
                if (!orphans.isEmpty()) {
                    return CheckExtent.PARTIAL;
                }
                uncheckedChanges.removeFirst();
            }
            if (requireNonNull(reader).getNextIndex() > view.getAppliedIndex()) {
                return CheckExtent.END_OF_VIEW;
            }
            try {
                if (!uncheckedChanges.addAll(
                        requireNonNull(reader).readChanges(view, view.getAppliedIndex(), Integer.MAX_VALUE))) {
                    return CheckExtent.END_OF_LOG;
                }
            } catch (IOException e) {
                LOG.info("migration {}: validating its foreign keys from the start: {}", spec.id(), e.getMessage());
                restartScan(view);
                return CheckExtent.PARTIAL;
            }
        } while (!deadline.isExpired());
        return CheckExtent.PARTIAL;
    }

    private void checkRow(ReadView view, RowChanges.Row row) {
        if (row.table().definition().id() != spec.tableId()) {
            probes.forEach(probe -> checkKey(view, probe, probe.findRemovedKey(row)));
            return;
        }
        @Nullable Object[] before = convertRow(row.before());
        @Nullable Object[] after = convertRow(row.after());
        for (ForeignKeyProbe probe : probes) {
            checkKey(view, probe, probe.findReferencedKey(before, after));
            if (probe.isSelfReference()) {
                checkKey(view, probe, probe.findRemovedOwnKey(before, after));
            }
        }
    }

    /** A row that does not fit has no entries in the target layout, like an absent one. The build reports it. */
    private @Nullable Object @Nullable [] convertRow(byte @Nullable [] image) {
        if (image == null || converter == null) {
            return image == null ? null : targetRows.decodeRow(image);
        }
        ByteWriter converted = new ByteWriter();
        try {
            converter.convertRow(image, 0, image.length, converted);
        } catch (SqlException _) {
            return null;
        }
        return targetRows.decodeRow(converted.toByteArray());
    }

    private void checkKey(ReadView view, ForeignKeyProbe probe, byte @Nullable [] parentKey) {
        Conflict orphan = parentKey == null || orphans.size() >= MigrationController.MAX_LISTED_CONFLICTS
                ? null
                : probe.findOrphan(view, parentKey);
        if (orphan != null && !orphans.contains(orphan)) {
            orphans.add(orphan);
        }
    }

    /** The position stays at the first orphan, and the rest of the batch only lists further ones. */
    private void scanEntries(ReadView view, long maxEntryCount, Deadline deadline) {
        ForeignKeyProbe probe = probes.get(keyNumber);
        try (Cursor cursor = probe.openChildEntries(view, nextEntry)) {
            byte[] checkedKey = null;
            for (long entryCount = 0; cursor.next(); entryCount++) {
                byte[] entry = cursor.getKey();
                nextEntry = orphans.isEmpty() ? entry : nextEntry;
                if (entryCount == maxEntryCount || (entryCount > 0 && deadline.isExpired())) {
                    return;
                }
                byte[] parentKey = probe.toParentKey(entry);
                if (!Arrays.equals(parentKey, checkedKey)) {
                    checkKey(view, probe, parentKey);
                    checkedKey = parentKey;
                }
                scannedEntryCount += orphans.isEmpty() ? 1 : 0;
            }
        }
        if (orphans.isEmpty()) {
            keyNumber++;
            nextEntry = new byte[0];
        }
    }

    /** Returns the position from which another primary continues, or null before the first batch. */
    byte @Nullable [] encodeCheckpoint() {
        if (reader == null) {
            return null;
        }
        ByteWriter output = new ByteWriter();
        output.writeVarLong(build.buildId());
        output.writeList(listParentKeyspaceIds(), output::writeVarLong);
        output.writeVarLong(
                uncheckedChanges.isEmpty()
                        ? reader.getNextIndex()
                        : uncheckedChanges.getFirst().index());
        output.writeVarInt(keyNumber);
        output.writeSizedBytes(nextEntry);
        output.writeVarLong(scannedEntryCount);
        return output.toByteArray();
    }

    private boolean tryResume() {
        if (savedCheckpoint == null) {
            return false;
        }
        ByteReader input = new ByteReader(savedCheckpoint);
        savedCheckpoint = null;
        if (input.readVarLong() != build.buildId()
                || !input.readList(input::readVarLong).equals(listParentKeyspaceIds())) {
            return false;
        }
        reader = new ChangeReader(logReaders.apply(input.readVarLong()));
        keyNumber = input.readVarInt();
        nextEntry = input.readSizedBytes();
        scannedEntryCount = input.readVarLong();
        return true;
    }
}
