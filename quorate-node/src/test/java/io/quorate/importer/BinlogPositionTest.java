package io.quorate.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import io.quorate.importer.source.SourceTable;
import io.quorate.importer.source.SourceTransaction;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BinlogPositionTest {
    private static final UUID SERVER = new UUID(1, 2);
    private static final SourceTable TABLE = new SourceTable("app", "CREATE TABLE keyless (n INT)");

    @Test
    void resumesLargeTransactionAfterItsAppliedChanges() {
        BinlogPosition first = new BinlogPosition(new ImportProgress.Position(SERVER + ":1-4", Map.of()));
        first.addTransaction(createPart(0, 5, false));
        assertThat(first.formatStartedGtids()).isEqualTo(SERVER + ":1-5");
        assertThat(first.toRecord().gtids()).isEqualTo(SERVER + ":1-4");

        BinlogPosition second = new BinlogPosition(first.toRecord());
        assertThat(second.addTransaction(createPart(0, 3, false))).isEmpty();

        BinlogPosition third = new BinlogPosition(second.toRecord());
        assertThat(third.addTransaction(createPart(0, 4, false))).isEmpty();
        assertThat(third.addTransaction(createPart(4, 7, true)))
                .extracting(change -> change.after()[0])
                .containsExactly(5L, 6L);
        assertThat(third.toRecord()).isEqualTo(new ImportProgress.Position(SERVER + ":1-5", Map.of()));
    }

    private static SourceTransaction createPart(long start, long end, boolean isLastPart) {
        List<SourceTransaction.Change> changes = LongStream.range(start, end)
                .mapToObj(number -> new SourceTransaction.Change(TABLE, null, new Object[] {number, null}))
                .toList();
        return new SourceTransaction(new MySqlGtid(SERVER, 5), 0, start, changes, isLastPart, 0);
    }
}
