package io.quorate.node.disk;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.SqlException;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.Stage;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowConverter;
import io.quorate.store.RowSizeMeter;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.payload.PayloadKind;
import io.quorate.store.payload.RowChange;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.WriteEntryBuilder.TableHeader;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes what a write entry adds to the table files of each node: its rows, their index entries, and both again for a
 * running build. That can be a hundred times the size of the entry. Thread-safe.
 */
public final class WriteSizeEstimator {
    /** Bounds each thread's meters, those of dropped tables included. */
    private static final int MAX_METER_COUNT = 128;

    /** A meter refers to the last rows that it has measured, so larger entries use meters that no thread keeps. */
    private static final int MAX_RETAINED_PAYLOAD_BYTES = 8 << 10;

    private final Supplier<Catalog> catalog;
    private final LongFunction<Optional<Migration>> queueHeadFinder;

    /** By table id. */
    private final ThreadLocal<Map<Long, TableMeter>> threadMeters = ThreadLocal.withInitial(HashMap::new);

    /** {@code queueHeadFinder} returns the oldest unfinished migration of a table id. */
    public WriteSizeEstimator(Supplier<Catalog> catalog, LongFunction<Optional<Migration>> queueHeadFinder) {
        this.catalog = catalog;
        this.queueHeadFinder = queueHeadFinder;
    }

    /** Returns 0 for an entry of an outdated layout, which apply rejects. */
    public long estimateTableBytes(byte[] writePayload) {
        ByteReader reader = new ByteReader(writePayload);
        PayloadKind.readHeader(reader);
        SessionResult.readOptional(reader);
        List<TableHeader> headers = reader.readList(() -> TableHeader.read(reader));
        Catalog current = catalog.get();
        Map<Long, TableMeter> reusableMeters =
                writePayload.length <= MAX_RETAINED_PAYLOAD_BYTES ? threadMeters.get() : new HashMap<>();
        TableMeter[] meters = new TableMeter[headers.size()];
        for (int number = 0; number < meters.length; number++) {
            TableHeader header = headers.get(number);
            if (!header.isCurrent(current)) {
                return 0;
            }
            meters[number] = getMeter(requireNonNull(current.findTable(header.tableId())), reusableMeters);
        }
        long byteCount = 0;
        while (reader.hasRemaining()) {
            TableMeter meter = meters[reader.readVarInt()];
            byteCount += meter.measureChange(RowChange.read(reader));
        }
        return byteCount;
    }

    private TableMeter getMeter(TableDefinition table, Map<Long, TableMeter> meters) {
        Migration migration = io.quorate.platform.Probe.EST ? null : queueHeadFinder.apply(table.id()).orElse(null);
        MigrationPlan plan =
                migration != null && migration.stage() instanceof Stage.Running running ? running.plan() : null;
        TableMeter meter = meters.get(table.id());
        if (meter == null || !meter.table.equals(table) || !Objects.equals(meter.plan, plan)) {
            if (meters.size() >= MAX_METER_COUNT) {
                meters.clear();
            }
            meter = new TableMeter(
                    table,
                    plan,
                    migration == null ? ZoneOffset.UTC : migration.spec().zone());
            meters.put(table.id(), meter);
        }
        return meter;
    }

    /** Measures the changes of one layout, and of the build that {@code plan} describes. Not thread-safe. */
    private static final class TableMeter {
        final TableDefinition table;
        final @Nullable MigrationPlan plan;
        private final RowSizeMeter sourceMeter;
        private final @Nullable RowSizeMeter buildMeter;
        private final @Nullable RowConverter converter;

        TableMeter(TableDefinition table, @Nullable MigrationPlan plan, ZoneId zone) {
            this.table = table;
            this.plan = plan;
            sourceMeter = new RowSizeMeter(table, table.indexes());
            if (plan != null && plan.source().equals(table)) {
                buildMeter = new RowSizeMeter(plan.target(), plan.listBuiltIndexes());
                converter = plan.getMethod() == MigrationPlan.Method.REWRITE
                        ? new RowConverter(
                                table,
                                plan.target(),
                                zone,
                                ConversionVersion.LATEST,
                                (target, expressions, _) ->
                                        new PlaceholderEvaluator(target, expressions.generatedColumns()),
                                null)
                        : null;
            } else {
                buildMeter = null;
                converter = null;
            }
        }

        long measureChange(RowChange change) {
            long byteCount = sourceMeter.measureChange(change.before(), change.after());
            return buildMeter == null
                    ? byteCount
                    : byteCount + buildMeter.measureChange(convertRow(change.before()), convertRow(change.after()));
        }

        /** A row that does not fit the new layout has no entries in the build. */
        private byte @Nullable [] convertRow(byte @Nullable [] image) {
            if (image == null || converter == null) {
                return image;
            }
            ByteWriter converted = new ByteWriter();
            try {
                converter.convertRow(image, 0, image.length, converted);
                return converted.toByteArray();
            } catch (SqlException _) {
                return null;
            }
        }
    }
}
