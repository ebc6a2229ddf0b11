package io.quorate.migration;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.RowMemory;
import io.quorate.base.SqlException;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.CoercionNotes;
import io.quorate.schema.value.ColumnConversion;
import io.quorate.store.KeyspaceView;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects the notes that MySQL's ALTER TABLE gives for the values that it rounds. It reads the table beside the build,
 * and renews its view for each batch of rows until the cut-over. Only {@link #cancel} is thread-safe.
 */
public final class ConversionNoteScan {
    /** The default of MySQL's {@code max_error_count}: SHOW WARNINGS lists no more. */
    private static final int MAX_NOTE_COUNT = 1024;

    private static final int ROWS_PER_VIEW = 65_536;
    private static final int BYTES_PER_VIEW = 32 << 20;

    /** The first notes in row order, and the number of all. */
    public record Notes(List<SqlException> first, long count) {
        public static final Notes NONE = new Notes(List.of(), 0);
    }

    private record RoundedColumn(int position, ColumnType sourceType, Column target) {}

    private final Store store;
    private final Throttle throttle;
    private final MigrationPlan plan;
    private final ZoneId zone;
    private final ConversionVersion version;
    private final RowCodec codec;
    private final List<RoundedColumn> columns = new ArrayList<>();
    private final boolean[] selected;
    private final List<SqlException> notes = new ArrayList<>();
    private long noteCount;
    private long rowNumber;

    public ConversionNoteScan(Store store, Pacer pacer, MigrationPlan plan, ZoneId zone) {
        this.store = store;
        this.plan = plan;
        this.zone = zone;
        version = plan.selectConversionVersion(store.getGroupVersion());
        throttle = new Throttle(pacer);
        codec = new RowCodec(plan.source());
        selected = new boolean[plan.source().columns().size()];
        for (int position = 0; position < selected.length; position++) {
            Column source = plan.source().columns().get(position);
            Column target = plan.target().findColumnById(source.id()).orElse(source);
            if (!target.isGenerated() && CoercionNotes.mayGiveNote(source.type(), target.type())) {
                selected[position] = true;
                columns.add(new RoundedColumn(position, source.type(), target));
            }
        }
    }

    /** Starts the scan on a thread of its own. If the old layout is already gone, it gives one note for each column. */
    public CompletableFuture<Notes> start() {
        if (columns.isEmpty()) {
            return CompletableFuture.completedFuture(Notes.NONE);
        }
        ReadView view = openSourceView();
        if (view == null) {
            columns.forEach(column -> addNote(new SqlException(
                    ErrorCode.DATA_TRUNCATED,
                    "Data may have been truncated for column '"
                            + column.target().name() + "'")));
            return CompletableFuture.completedFuture(new Notes(notes, noteCount));
        }
        return CompletableFuture.supplyAsync(
                () -> scanTable(view), Thread.ofPlatform().daemon().name("note-scan")::start);
    }

    public void cancel() {
        throttle.cancel();
    }

    private @Nullable ReadView openSourceView() {
        ReadView view = store.openReadView();
        if (view.getCatalog().getLayoutVersion(plan.source().id()) == plan.layoutVersion()) {
            return view;
        }
        view.close();
        return null;
    }

    private Notes scanTable(ReadView firstView) {
        ReadView view = firstView;
        try {
            for (byte[] start = scanRows(view, null); start != null; start = scanRows(view, start)) {
                ReadView next = openSourceView();
                if (next != null) {
                    view.close();
                    view = next;
                }
            }
            return new Notes(notes, noteCount);
        } finally {
            view.close();
        }
    }

    /** Returns the key of the next row, or null at the end of the table. */
    private byte @Nullable [] scanRows(ReadView view, byte @Nullable [] start) {
        KeyspaceView rows = KeyspaceView.of(
                view, view.getKeyspace(plan.source().primaryKey().keyspaceId()));
        try (Throttle.WorkMeter meter = throttle.startTask();
                RowMemory.Scope _ = meter.openRowScope();
                EntryCursor cursor = rows.openCursor(start == null ? KeyRange.ALL_KEYS : new KeyRange(start, null))) {
            long byteCount = 0;
            for (int rowCount = 0; cursor.advance(); rowCount++) {
                if (rowCount == ROWS_PER_VIEW || byteCount >= BYTES_PER_VIEW) {
                    return cursor.copyKey();
                }
                byteCount += cursor.getValueLength();
                meter.recordEntry(cursor.getValueLength());
                checkRow(codec.decodeColumns(
                        cursor.getArray(), cursor.getKeyLength(), cursor.getValueLength(), selected));
            }
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void checkRow(@Nullable Object[] values) {
        rowNumber++;
        for (RoundedColumn column : columns) {
            Object value = values[column.position()];
            SqlException note = value == null ? null : findNote(value, column);
            if (note != null) {
                addNote(note);
            }
        }
    }

    private @Nullable SqlException findNote(Object value, RoundedColumn column) {
        try {
            Object converted = requireNonNull(
                    ColumnConversion.convertValue(value, column.sourceType(), column.target(), zone, version));
            return CoercionNotes.findNote(value, converted, column.target(), zone, rowNumber);
        } catch (SqlException _) {
            // The row does not fit, which the migration reports.
            return null;
        }
    }

    private void addNote(SqlException note) {
        if (noteCount++ < MAX_NOTE_COUNT) {
            notes.add(note);
        }
    }
}
