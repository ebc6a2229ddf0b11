package io.quorate.node.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.node.changes.RowChanges;
import io.quorate.schema.Collation;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.catalog.CatalogTransition;
import io.quorate.store.payload.RowChange;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowOrderTest {
    private static final TableDefinition TABLE = ((CreateTable)
                    DdlParser.parseStatement("CREATE TABLE t (id INT PRIMARY KEY, a INT UNIQUE, b INT UNIQUE)", "shop"))
            .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
    private static final RowCodec CODEC = new RowCodec(TABLE);

    /** Applies the ordered changes as a replica does, and returns their number. */
    private static int replayChanges(Map<Long, Object[]> before, Map<Long, Object[]> after, List<Long> logOrder) {
        ByteWriter payload = new ByteWriter();
        payload.writeByte(0);
        for (long id : logOrder) {
            if (!Arrays.equals(before.get(id), after.get(id))) {
                payload.writeVarInt(0);
                new RowChange(encodeRow(before.get(id)), encodeRow(after.get(id))).write(payload);
            }
        }
        RowChanges.Table table = new RowChanges.Table(new CatalogTransition.TableLayout(1, 1), TABLE);
        TableEncoder encoder = new TableEncoder(table);
        Map<Long, Object[]> rows = new HashMap<>(before);
        Set<Object> keys = new HashSet<>();
        rows.values().forEach(row -> keys.addAll(listKeys(row)));
        AtomicInteger changeCount = new AtomicInteger();
        RowOrder.visitRows(
                new RowChanges(new ByteReader(payload.toByteArray(), 1, payload.length() - 1), List.of(table), false),
                _ -> encoder,
                change -> {
                    changeCount.incrementAndGet();
                    if (change.before() != null) {
                        Object[] row = CODEC.decodeRow(change.before());
                        assertThat(rows.remove((Long) row[0])).isEqualTo(row);
                        listKeys(row).forEach(keys::remove);
                    }
                    if (change.after() != null) {
                        Object[] row = CODEC.decodeRow(change.after());
                        assertThat(rows.put((Long) row[0], row)).isNull();
                        listKeys(row)
                                .forEach(key -> assertThat(keys.add(key))
                                        .as("%s is free", key)
                                        .isTrue());
                    }
                });
        assertThat(rows).hasSameSizeAs(after);
        after.forEach((id, row) -> assertThat(rows.get(id)).isEqualTo(row));
        return changeCount.get();
    }

    private static byte[] encodeRow(Object[] row) {
        return row == null ? null : CODEC.encodeRow(row);
    }

    private static List<String> listKeys(Object[] row) {
        return IntStream.of(1, 2)
                .filter(position -> row[position] != null)
                .mapToObj(position -> position + "=" + row[position])
                .toList();
    }

    private static List<Long> shuffleNumbers(Random random) {
        List<Long> numbers = new ArrayList<>(LongStream.range(0, 8).boxed().toList());
        Collections.shuffle(numbers, random);
        return numbers;
    }

    private static Map<Long, Object[]> generateRows(Random random) {
        List<Long> first = shuffleNumbers(random);
        List<Long> second = shuffleNumbers(random);
        Map<Long, Object[]> rows = new HashMap<>();
        for (int id = 0; id < first.size(); id++) {
            if (random.nextInt(5) > 0) {
                rows.put(
                        (long) id,
                        new Object[] {(long) id, first.get(id), random.nextInt(3) == 0 ? null : second.get(id)});
            }
        }
        return rows;
    }

    @Test
    void releasesEveryKeyBeforeItIsTaken() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            replayChanges(generateRows(random), generateRows(random), shuffleNumbers(random));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void splitsOnlyOneRowOfALongCycleAndNoneOfAChain(boolean isCycle) {
        int rowCount = 50_000;
        List<Long> ids = LongStream.range(0, rowCount).boxed().toList();
        Map<Long, Object[]> before = new HashMap<>();
        Map<Long, Object[]> after = new HashMap<>();
        for (long id : ids) {
            before.put(id, new Object[] {id, id, null});
            after.put(id, new Object[] {id, isCycle ? (id + 1) % rowCount : id + 1, null});
        }
        assertThat(replayChanges(before, after, ids)).isEqualTo(isCycle ? rowCount + 1 : rowCount);
    }
}
