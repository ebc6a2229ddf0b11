package io.quorate.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.debezium.embedded.Connect;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.quorate.cluster.Address;
import io.quorate.cluster.admin.Json;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;

/** Runs Debezium's MySQL connector on the database {@code shop}, and keeps the rows that its records describe. */
final class DebeziumConsumer implements AutoCloseable {
    /** The values of the columns by name, by the key of their row, by table. */
    private final Map<String, Map<String, Map<String, String>>> tables = new TreeMap<>();

    private final Map<String, SourceRecord> lastWrites = new TreeMap<>();
    private final List<String> statements = new ArrayList<>();
    private final Properties properties = new Properties();
    private CompletableFuture<String> completion;
    private DebeziumEngine<ChangeEvent<SourceRecord, SourceRecord>> engine;

    DebeziumConsumer(Address address, String user, String password, Path directory, Map<String, String> options) {
        properties.putAll(Map.of(
                "name", "shop",
                "topic.prefix", "quorate",
                "connector.class", "io.debezium.connector.mysql.MySqlConnector",
                "offset.storage.file.filename", directory.resolve("offsets").toString(),
                "schema.history.internal", "io.debezium.storage.file.history.FileSchemaHistory",
                "schema.history.internal.file.filename",
                        directory.resolve("schemas").toString(),
                "connect.keep.alive.interval.ms", "1000",
                "retriable.restart.connector.wait.ms", "500",
                "bigint.unsigned.handling.mode", "precise"));
        properties.putAll(Map.of(
                "database.hostname",
                address.host(),
                "database.port",
                String.valueOf(address.port()),
                "database.user",
                user,
                "database.password",
                password,
                "database.server.id",
                "5400",
                "database.include.list",
                "shop"));
        properties.putAll(options);
        startEngine();
    }

    /** Continues from the stored offsets, if there are any. */
    void startEngine() {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        completion = outcome;
        engine = DebeziumEngine.create(Connect.class)
                .using(properties)
                .notifying(event -> applyRecord(event.value()))
                .using((_, message, error) -> outcome.complete(message + ": " + error))
                .build();
        Thread.ofPlatform().name("debezium").daemon().start(engine);
    }

    private synchronized void applyRecord(SourceRecord record) {
        if (!(record.value() instanceof Struct value)) {
            return;
        }
        if (value.schema().field("ddl") != null) {
            statements.add(value.getString("ddl"));
        } else if (value.schema().field("op") != null) {
            Map<String, Map<String, String>> rows =
                    tables.computeIfAbsent(value.getStruct("source").getString("table"), _ -> new TreeMap<>());
            Struct after = value.getStruct("after");
            if (after != null) {
                lastWrites.put(value.getStruct("source").getString("table"), record);
            }
            if (record.key() == null) {
                rows.clear();
            } else if (after == null) {
                rows.remove(record.key().toString());
            } else {
                Map<String, String> row = new TreeMap<>();
                for (Field field : after.schema().fields()) {
                    row.put(field.name(), formatValue(field, after.getWithoutDefault(field.name())));
                }
                rows.put(record.key().toString(), row);
            }
        }
    }

    /** Debezium's snapshot and its stream print JSON and the zeros of a fraction differently. */
    private static String formatValue(Field field, Object value) {
        return switch (value) {
            case null -> "NULL";
            case ByteBuffer buffer ->
                StandardCharsets.ISO_8859_1.decode(buffer.duplicate()).toString();
            case byte[] bytes -> new String(bytes, StandardCharsets.ISO_8859_1);
            case String text
            when "io.debezium.data.Json".equals(field.schema().name()) ->
                Json.MAPPER.readTree(text).toString();
            case String text
            when "io.debezium.time.ZonedTimestamp".equals(field.schema().name()) ->
                Instant.parse(text).toString();
            default -> value.toString();
        };
    }

    synchronized Map<String, Map<String, String>> copyRows(String table) {
        return new TreeMap<>(tables.getOrDefault(table, Map.of()));
    }

    /** Returns the columns of the last row that was written to {@code table}, in their order. */
    synchronized List<String> listLastColumnNames(String table) {
        return listFieldNames(lastWrites.get(table).valueSchema().field("after").schema());
    }

    /** Like {@link #listLastColumnNames}, for the key. */
    synchronized List<String> listLastKeyNames(String table) {
        return listFieldNames(lastWrites.get(table).keySchema());
    }

    private static List<String> listFieldNames(Schema schema) {
        return schema == null
                ? List.of()
                : schema.fields().stream().map(Field::name).toList();
    }

    synchronized List<String> listStatements() {
        return List.copyOf(statements);
    }

    /** Fails at once if the connector stops first. */
    void waitForRows(String table, int rowCount) {
        Polling.waitUntil("Debezium has %d rows of %s".formatted(rowCount, table), () -> {
            boolean hasRows = copyRows(table).size() >= rowCount;
            assertThat(hasRows ? null : completion.getNow(null)).isNull();
            return hasRows;
        });
    }

    @Override
    public void close() throws IOException {
        if (completion.complete("closed")) {
            engine.close();
        }
    }
}
