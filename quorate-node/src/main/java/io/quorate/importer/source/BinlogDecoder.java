package io.quorate.importer.source;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdInputStream;
import com.github.shyiko.mysql.binlog.event.ByteArrayEventData;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.event.GtidEventData;
import com.github.shyiko.mysql.binlog.event.GtidTaggedEventData;
import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.TransactionPayloadEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ByteArrayEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.TransactionPayloadEventDataDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import io.quorate.base.ByteReader;
import io.quorate.schema.Column;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns binary log events into transactions. An event that could change a table in another way stops the import. */
public final class BinlogDecoder {
    private static final int MAX_PART_BYTES = 1 << 20;
    private static final int COLUMN_OVERHEAD_BYTES = 64;
    private static final int TABLE_ID_BYTES = 6;
    private static final int NO_FOREIGN_KEY_CHECKS_FLAG = 2;
    private static final int MAX_EXCERPT_LENGTH = 200;
    private static final Pattern STATEMENT_WITHOUT_EFFECT = Pattern.compile(
            "(?is)(/\\*(?!!).*?\\*/|(--|#)[^\\n]*+|\\s)*+(SAVEPOINT|GRANT|REVOKE|FLUSH|ANALYZE|OPTIMIZE|REPAIR|SET\\s+(PASSWORD|DEFAULT)|(CREATE|ALTER|DROP|RENAME)\\s+(USER|ROLE))\\b");

    /** After a restart, MySQL logs this for each MEMORY table, with the default database of the session that opens it. */
    private static final Pattern QUALIFIED_TRUNCATE = Pattern.compile("TRUNCATE TABLE `(?:[^`]|``)++`\\.");

    private final String database;
    private final DatabaseReferences references;
    private final DatabaseReferences nonUtf8References;
    private final Map<String, SourceTable> tablesByName;
    private final Consumer<SourceTransaction> consumer;

    private final EventDeserializer nestedEvents = createDeserializer();

    // The state of the current transaction.
    private final Map<Long, SourceTable> tablesById = new HashMap<>();
    private final List<SourceTransaction.Change> changes = new ArrayList<>();
    private @Nullable MySqlGtid gtid;
    private long commitTimeMicros;
    private boolean hasBegun;
    private long precedingChangeCount;
    private long partBytes;

    public BinlogDecoder(String database, List<SourceTable> tables, Consumer<SourceTransaction> consumer) {
        this.database = database;
        this.consumer = consumer;
        references = new DatabaseReferences(database);
        nonUtf8References = new DatabaseReferences(database, false);
        tablesByName = tables.stream().collect(Collectors.toMap(SourceTable::getName, table -> table));
    }

    /** Returns a deserializer that leaves rows, statements and compressed transactions to this class. */
    static EventDeserializer createDeserializer() {
        EventDeserializer deserializer = new VerifyingDeserializer();
        for (EventType type : EventType.values()) {
            if (EventType.isRowMutation(type) || type == EventType.PARTIAL_UPDATE_ROWS_EVENT) {
                deserializer.setEventDataDeserializer(type, new ByteArrayEventDataDeserializer());
            }
        }
        deserializer.setEventDataDeserializer(EventType.QUERY, new ByteArrayEventDataDeserializer());
        deserializer.setEventDataDeserializer(EventType.TRANSACTION_PAYLOAD, input -> {
            TransactionPayloadEventData data = new TransactionPayloadEventData();
            data.setPayload(input.read(input.available()));
            data.setUncompressedEvents(new ArrayList<>());
            return data;
        });
        return deserializer;
    }

    void decodeEvent(Event event) {
        EventType type = event.getHeader().getEventType();
        switch (type) {
            case GTID -> {
                GtidEventData data = event.getData();
                startTransaction(data.getMySqlGtid(), data.getImmediateCommitTimestamp());
            }
            case GTID_TAGGED -> {
                GtidTaggedEventData data = event.getData();
                startTransaction(data.getMySqlGtid(), data.getImmediateCommitTimestamp());
            }
            case QUERY -> decodeStatement(event.getData());
            case TABLE_MAP -> mapTable(event.getData());
            case WRITE_ROWS, UPDATE_ROWS, DELETE_ROWS -> decodeRows(type, event.getData(), false);
            case EXT_WRITE_ROWS, EXT_UPDATE_ROWS, EXT_DELETE_ROWS, PARTIAL_UPDATE_ROWS_EVENT ->
                decodeRows(type, event.getData(), true);
            case TRANSACTION_PAYLOAD -> decodeCompressedEvents(event.getData());
            case XID -> emitPart(true);
            case ROTATE,
                    STOP,
                    FORMAT_DESCRIPTION,
                    PREVIOUS_GTIDS,
                    HEARTBEAT,
                    HEARTBEAT_V2,
                    ROWS_QUERY,
                    IGNORABLE,
                    TRANSACTION_CONTEXT,
                    VIEW_CHANGE,
                    INTVAR,
                    RAND,
                    USER_VAR -> {}
            default -> throw createError("the binary log has an unsupported event of type " + type);
        }
    }

    private void startTransaction(MySqlGtid nextGtid, long timeMicros) {
        if (gtid != null) {
            throw createError("the binary log of the source is damaged: a transaction has no end");
        }
        gtid = nextGtid;
        commitTimeMicros = timeMicros;
        hasBegun = false;
        precedingChangeCount = 0;
        tablesById.clear();
    }

    private void emitPart(boolean isLastPart) {
        consumer.accept(new SourceTransaction(
                requireNonNull(gtid),
                commitTimeMicros,
                precedingChangeCount,
                List.copyOf(changes),
                isLastPart,
                partBytes));
        precedingChangeCount += changes.size();
        changes.clear();
        partBytes = 0;
        if (isLastPart) {
            gtid = null;
        }
    }

    private void decodeStatement(ByteArrayEventData data) {
        LoggedStatement statement = LoggedStatement.decodeStatement(data.getData());
        String sql = statement.sql();
        if (sql.equals("BEGIN")) {
            hasBegun = true;
            return;
        }
        boolean isEnd = !hasBegun || sql.equals("COMMIT") || sql.equals("ROLLBACK");
        if (!sql.equals("COMMIT") && !STATEMENT_WITHOUT_EFFECT.matcher(sql).lookingAt()) {
            checkStatement(statement);
        }
        if (isEnd) {
            emitPart(true);
        }
    }

    private void checkStatement(LoggedStatement statement) {
        String sql = statement.sql();
        if (sql.startsWith("XA ")) {
            throw createError("the source ran an XA transaction, which an import cannot follow");
        }
        if (sql.startsWith("ROLLBACK")) {
            if (!tablesById.isEmpty()) {
                throw createError(
                        "the source logged a rollback, because the transaction also changed a non-transactional table");
            }
        } else if (hasBegun && !sql.startsWith("CREATE TABLE")) {
            // Through a view or a trigger, a statement in any database can change the imported tables.
            throw createError("a session of the source logged a statement instead of rows, expected binlog_format=ROW");
        } else if (DdlTargets.parseTargets(statement)
                .map(targets -> targets.stream().anyMatch(this::isImported))
                .orElseGet(() -> canReferToDatabase(statement))) {
            throw createError("DDL ran on the source: " + sql.substring(0, Math.min(sql.length(), MAX_EXCERPT_LENGTH)));
        }
    }

    /** Names in a statement have any case if the source has {@code lower_case_table_names=1}. */
    private boolean isImported(DdlTargets.Target target) {
        return target.database().equalsIgnoreCase(database)
                && (target.table() == null
                        || tablesByName.values().stream()
                                .anyMatch(table ->
                                        table.getName().equalsIgnoreCase(target.table()) && isFollowed(table)));
    }

    private boolean isFollowed(SourceTable table) {
        return !table.isAddedAfter(requireNonNull(gtid));
    }

    private boolean canReferToDatabase(LoggedStatement statement) {
        String sql = statement.sql();
        return (statement.defaultDatabase().equals(database)
                        && !QUALIFIED_TRUNCATE.matcher(sql).lookingAt())
                || (statement.isUtf8() ? references : nonUtf8References).canOccurIn(sql);
    }

    /** A new table of the database is ignored until it is added to the import. The completion requires that. */
    private void mapTable(TableMapEventData map) {
        SourceTable table = map.getDatabase().equals(database) ? tablesByName.get(map.getTable()) : null;
        if (table != null && isFollowed(table)) {
            if (table.getColumns().size() != map.getColumnTypes().length) {
                throw createError("table " + table + " does not have the definition from the start of the import");
            }
            tablesById.put(map.getTableId(), table);
        }
    }

    private void decodeRows(EventType type, ByteArrayEventData data, boolean hasExtraHeader) {
        ByteReader input = new ByteReader(data.getData());
        SourceTable table = tablesById.get(BinlogValues.readUnsigned(input, TABLE_ID_BYTES));
        if (table == null) {
            return;
        }
        if (type == EventType.PARTIAL_UPDATE_ROWS_EVENT) {
            throw createError("a session of the source logged a partial update of " + table
                    + ", expected binlog_row_value_options=''");
        }
        boolean cascades = (BinlogValues.readUnsigned(input, Short.BYTES) & NO_FOREIGN_KEY_CHECKS_FLAG) == 0;
        if (hasExtraHeader) {
            input.skip((int) BinlogValues.readUnsigned(input, Short.BYTES) - Short.BYTES);
        }
        int columnCount = (int) BinlogValues.readPacked(input);
        for (int imageCount = EventType.isUpdate(type) ? 2 : 1; imageCount > 0; imageCount--) {
            if (readBitmap(input, columnCount).nextClearBit(0) < columnCount) {
                throw createError("a session of the source logged a partial row of " + table
                        + ", expected binlog_row_image=FULL");
            }
        }
        while (input.hasRemaining()) {
            int start = input.position();
            changes.add(new SourceTransaction.Change(
                    table,
                    EventType.isWrite(type) ? null : readRow(input, table),
                    EventType.isDelete(type) ? null : readRow(input, table),
                    cascades));
            partBytes += input.position() - start + (columnCount + 1L) * COLUMN_OVERHEAD_BYTES;
            if (partBytes >= MAX_PART_BYTES) {
                emitPart(false);
            }
        }
    }

    private static @Nullable Object[] readRow(ByteReader input, SourceTable table) {
        List<Column> columns = table.getColumns();
        BitSet nulls = readBitmap(input, columns.size());
        @Nullable Object[] values = table.createValues();
        for (int position = 0; position < columns.size(); position++) {
            try {
                values[position] = nulls.get(position)
                        ? null
                        : BinlogValues.readValue(input, columns.get(position).type(), table.readsJsonAsText());
            } catch (IllegalArgumentException e) {
                throw table.createValueError(values, position, e);
            }
        }
        return values;
    }

    private static BitSet readBitmap(ByteReader input, int bitCount) {
        return BitSet.valueOf(input.readBytes(Math.ceilDiv(bitCount, Byte.SIZE)));
    }

    /** Decompresses one event at a time. The library would hold all of them, decoded by its own row decoders. */
    private void decodeCompressedEvents(TransactionPayloadEventData data) {
        ByteReader header = new ByteReader(data.getPayload());
        while (BinlogValues.readPacked(header) != TransactionPayloadEventDataDeserializer.OTW_PAYLOAD_HEADER_END_MARK) {
            header.skip((int) BinlogValues.readPacked(header));
        }
        try (var events = new ByteArrayInputStream(new BufferedInputStream(new ZstdInputStream(
                new java.io.ByteArrayInputStream(header.array(), header.position(), header.remaining()))))) {
            for (Event event = nestedEvents.nextEvent(events); event != null; event = nestedEvents.nextEvent(events)) {
                decodeEvent(event);
            }
        } catch (IOException e) {
            throw createError("the binary log of the source is damaged: cannot decompress a transaction: " + e);
        }
    }

    private ImportException createError(String cause) {
        return new ImportException(cause + " (gtid=" + gtid + ")");
    }
}
