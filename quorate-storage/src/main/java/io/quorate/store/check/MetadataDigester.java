package io.quorate.store.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteWriter;
import io.quorate.schema.DefinitionCodec;
import io.quorate.store.BinlogIndex;
import io.quorate.store.ReadView;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Treats the databases, the table definitions, the accounts, the events and the log history as the rows of one range. */
public final class MetadataDigester {
    /** The table id and keyspace id of that range. */
    public static final long ID = -1;

    public static final String ACCOUNT_PREFIX = "account/";
    public static final String EVENT_PREFIX = "event/";

    private MetadataDigester() {}

    /** Encodes the definitions again, because nodes of different releases may have stored them. */
    static RangeDigest digestMetadata(ReadView view, boolean detailed) {
        // The encodings of all tables together can be as large as the heap.
        Map<String, Supplier<byte[]>> records = new TreeMap<>();
        view.getCatalog()
                .listDatabases()
                .forEach(database -> records.put(
                        "database/" + database.name(),
                        () -> encodeRecord(writer -> DefinitionCodec.writeDatabase(database, writer))));
        view.getCatalog()
                .listTables()
                .forEach(table -> records.put(
                        "table/" + table.id(),
                        () -> encodeRecord(writer -> DefinitionCodec.writeTable(table, writer))));
        view.listMetadata(ACCOUNT_PREFIX).forEach((user, record) -> records.put(ACCOUNT_PREFIX + user, () -> record));
        // The history and the events are empty below group version 4, and too long to list their keys.
        EntryDigest digest = addRecords(EntryDigest.EMPTY, view.getHistory().listRecords());
        for (Map.Entry<String, Supplier<byte[]>> record : records.entrySet()) {
            digest = digest.addEntry(
                    record.getKey().getBytes(UTF_8), record.getValue().get());
        }
        digest = addRecords(digest, view.listMetadata(EVENT_PREFIX));
        digest = addRecords(digest, view.listMetadata(BinlogIndex.KEY_PREFIX));
        List<Long> keyHashes = detailed
                ? records.keySet().stream()
                        .map(key -> EntryDigest.hashBytes(key.getBytes(UTF_8)))
                        .toList()
                : List.of();
        return new RangeDigest(digest, null, 0, keyHashes);
    }

    private static EntryDigest addRecords(EntryDigest initialDigest, Map<String, byte[]> records) {
        EntryDigest digest = initialDigest;
        for (Map.Entry<String, byte[]> record : records.entrySet()) {
            digest = digest.addEntry(record.getKey().getBytes(UTF_8), record.getValue());
        }
        return digest;
    }

    private static byte[] encodeRecord(Consumer<ByteWriter> encoder) {
        ByteWriter writer = new ByteWriter();
        encoder.accept(writer);
        return writer.toByteArray();
    }
}
