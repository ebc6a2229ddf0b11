package io.quorate.node.binlog;

import io.quorate.mysql.PacketWriter;
import io.quorate.node.changes.RowChanges;
import io.quorate.store.catalog.CatalogTransition;
import io.quorate.transaction.InternalDatabase;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes the events that follow the GTID event of a transaction. Not thread-safe. */
final class TransactionEncoder {
    /** MySQL's default of binlog_row_event_max_size. An event has at least one row. */
    private static final int MAX_ROW_EVENT_BYTES = 8 << 10;

    private static final int MAX_CACHED_TABLE_COUNT = 256;
    private static final int STATEMENT_END_FLAG = 1;
    private static final int NO_FOREIGN_KEY_CHECKS_FLAG = 2;

    private static final Event.Origin NO_ORIGIN = new Event.Origin(0, 0);
    private static final Event BEGIN = Query.BEGIN.createEvent(NO_ORIGIN);
    private static final Event COMMIT = Query.COMMIT.createEvent(NO_ORIGIN);

    private final Consumer<Event> output;
    private final Map<CatalogTransition.TableLayout, TableEncoder> encoders = new HashMap<>();
    private final PacketWriter rowEvent = new PacketWriter();
    private Event.Origin origin = NO_ORIGIN;
    private Event.Type rowEventType = Event.Type.WRITE_ROWS;
    private boolean separatesUnorderedUpdates;

    /** The table of {@link #rowEvent}. Each run of rows of one table is a statement. */
    private CatalogTransition.@Nullable TableLayout currentLayout;

    TransactionEncoder(Consumer<Event> output) {
        this.output = output;
    }

    /** Writes a transaction without rows if {@code changes} is null or has none that clients see. */
    void writeRows(@Nullable RowChanges changes, long logIndex, Event.Origin commit, boolean isVersion5) {
        origin = commit;
        separatesUnorderedUpdates = isVersion5;
        output.accept(BEGIN.withOrigin(origin));
        if (changes != null) {
            RowOrder.visitRows(changes, this::getEncoder, this::writeRow);
        }
        if (currentLayout == null) {
            output.accept(COMMIT.withOrigin(origin));
        } else {
            endRowEvent(STATEMENT_END_FLAG);
            currentLayout = null;
            output.accept(new Event(Event.Type.XID, origin, rowEvent.writeInteger(logIndex, Long.BYTES)));
        }
    }

    private TableEncoder getEncoder(RowChanges.Table table) {
        if (encoders.size() >= MAX_CACHED_TABLE_COUNT) {
            encoders.clear();
        }
        return encoders.computeIfAbsent(table.layout(), _ -> new TableEncoder(table));
    }

    private void writeRow(RowChanges.Row row) {
        if (row.table().definition().database().equals(InternalDatabase.NAME)) {
            return;
        }
        TableEncoder encoder = getEncoder(row.table());
        @Nullable Object @Nullable [] before = row.before() == null ? null : encoder.decodeRow(row.before());
        @Nullable Object @Nullable [] after = row.after() == null ? null : encoder.decodeRow(row.after());
        if (before != null && after != null && encoder.haveSameDeclaredValues(before, after)) {
            return;
        }
        selectRowEvent(
                row.table().layout(),
                encoder,
                before == null
                        ? Event.Type.WRITE_ROWS
                        : after == null ? Event.Type.DELETE_ROWS : Event.Type.UPDATE_ROWS);
        if (before != null) {
            encoder.writeImage(before, rowEvent);
        }
        if (after != null) {
            encoder.writeImage(after, rowEvent);
        }
    }

    private void selectRowEvent(CatalogTransition.TableLayout layout, TableEncoder encoder, Event.Type type) {
        boolean isSameTable = layout.equals(currentLayout);
        boolean needsOwnEvent =
                separatesUnorderedUpdates && type == Event.Type.UPDATE_ROWS && encoder.hasUnorderedUpdates();
        if (isSameTable && type == rowEventType && !needsOwnEvent && rowEvent.getLength() < MAX_ROW_EVENT_BYTES) {
            return;
        }
        if (currentLayout != null) {
            endRowEvent(isSameTable ? 0 : STATEMENT_END_FLAG);
        }
        if (!isSameTable) {
            output.accept(new Event(Event.Type.TABLE_MAP, 0, origin, encoder.getTableMap()));
        }
        currentLayout = layout;
        rowEventType = type;
        encoder.writeRowsHeader(type, rowEvent);
    }

    private void endRowEvent(int flags) {
        Event event = new Event(rowEventType, origin, rowEvent);
        event.body()[TableMap.TABLE_NUMBER_BYTES] = (byte) (flags | NO_FOREIGN_KEY_CHECKS_FLAG);
        output.accept(event);
    }
}
