package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteReader;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedRecordsTest {
    private static final int BATCH_HEADER_BYTES = 12;
    private static final int DELETION = -1;
    /** Two have the same low byte, and one sets the sign bit of the sort key. */
    private static final int[] COLUMN_FAMILY_IDS = {0, 1, 200, 257};

    private static final byte[] KEY_BYTES = {0, 1, -1};

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 255, 256, 257, 5000, 70_000})
    void keepsTheLastChangeOfEachKeyInKeyOrder(int recordCount) {
        SplittableRandom random = new SplittableRandom(recordCount);
        BatchRecords records = new BatchRecords();
        Map<Integer, Map<String, Integer>> lastChanges = new TreeMap<>();
        for (int number = 0; number < recordCount; number++) {
            int id = COLUMN_FAMILY_IDS[random.nextInt(COLUMN_FAMILY_IDS.length)];
            byte[] key = new byte[random.nextInt(11)];
            for (int index = 0; index < key.length; index++) {
                key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
            }
            int value = random.nextInt(4) == 0 ? DELETION : number;
            if (value == DELETION) {
                records.addDeletion(id, new byte[0], key, 0, key.length);
            } else {
                records.startPut(id, new byte[0], key, 0, key.length).writeString(Integer.toString(value));
            }
            lastChanges
                    .computeIfAbsent(id, _ -> new TreeMap<>())
                    .put(HexFormat.of().formatHex(key), value);
        }
        Map<Integer, List<Map.Entry<String, Integer>>> expected = new TreeMap<>();
        lastChanges.forEach((id, changes) -> expected.put(id, List.copyOf(changes.entrySet())));

        SortedRecords sorted = records.sortRecords();
        records.clearRecords();
        records.putMetadata("later", new byte[100]);
        BatchRecords target = new BatchRecords();
        sorted.distributeRecords(List.of(target));

        assertThat(decodeRecords(target)).isEqualTo(expected);
    }

    private static Map<Integer, List<Map.Entry<String, Integer>>> decodeRecords(BatchRecords records) {
        Map<Integer, List<Map.Entry<String, Integer>>> changes = new TreeMap<>();
        int recordCount = records.getRecordCount();
        ByteReader reader = new ByteReader(records.drainBytes());
        reader.skip(BATCH_HEADER_BYTES);
        for (int number = 0; number < recordCount; number++) {
            boolean isPut = reader.readByte() == BatchRecords.PUT_TAG;
            int id = reader.readVarInt();
            String key = HexFormat.of().formatHex(reader.readSizedBytes());
            changes.computeIfAbsent(id, _ -> new ArrayList<>())
                    .add(Map.entry(key, isPut ? Integer.parseInt(reader.readString()) : DELETION));
        }
        assertThat(reader.hasRemaining()).isFalse();
        return changes;
    }
}
