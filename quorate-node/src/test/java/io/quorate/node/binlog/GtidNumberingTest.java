package io.quorate.node.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.PayloadReader;
import io.quorate.schema.value.GtidSet;
import io.quorate.store.payload.Ancestor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GtidNumberingTest {
    private static final UUID OLD = GtidNumbering.toSource(1);
    private static final UUID CURRENT = GtidNumbering.toSource(2);

    /** A restore of a backup of 0.2.0 at index 10, an entry with three statements, and a recovery at index 20. */
    private static final GtidNumbering NUMBERING = new GtidNumbering(
            2,
            List.of(new Ancestor(Ancestor.UNKNOWN_GROUP_ID, 10), new Ancestor(1, 20)),
            new TreeMap<>(Map.of(15L, 3)));

    @Test
    void continuesTheNumbersOfItsAncestors() {
        assertThat(NUMBERING.listGtids(10)).hasToString("");
        assertThat(NUMBERING.listGtids(14)).hasToString(OLD + ":11-14");
        assertThat(NUMBERING.listGtids(15)).hasToString(OLD + ":11-17");
        assertThat(NUMBERING.listGtids(21)).hasToString(OLD + ":11-22,\n" + CURRENT + ":23");
        assertThat(LongStream.of(20, 21).map(NUMBERING::findGroupId)).containsExactly(1L, 2L);
    }

    @Test
    void findsTheTransactionsThatARecoveryHasDiscarded() {
        assertThat(NUMBERING.findDiscardedGtids(GtidSet.parse(OLD + ":11-22"))).hasToString("");
        assertThat(NUMBERING.findDiscardedGtids(GtidSet.parse(OLD + ":11-25"))).hasToString(OLD + ":23-25");
    }

    @Test
    void findsTheTransactionsOfGenerationsOutsideTheLineage() {
        UUID sibling = GtidNumbering.toSource(3);

        for (String keptGtids : List.of(OLD + ":11-22", OLD + ":11-18", OLD + ":11-22," + CURRENT + ":23-29")) {
            long first = Long.parseLong(keptGtids.substring(keptGtids.length() - 2)) + 1;
            String siblingGtids = sibling + ":" + first + "-40";
            assertThat(NUMBERING.findDiscardedGtids(GtidSet.parse(keptGtids + "," + siblingGtids)))
                    .hasToString(siblingGtids);
        }
        assertThat(NUMBERING.findDiscardedGtids(GtidSet.parse(sibling + ":11-40")))
                .hasToString(sibling + ":11-40");
    }

    @Test
    void ignoresTheTransactionsOfOtherGroupsAndServers() {
        String otherGtids = "%s:1-22,%s:23-40,%s:23-30"
                .formatted(GtidNumbering.toSource(3), GtidNumbering.toSource(4), new UUID(5, 5));

        assertThat(NUMBERING.findDiscardedGtids(GtidSet.parse(OLD + ":11-22," + otherGtids)))
                .hasToString("");
    }

    @Test
    void decodesItsOwnSets() {
        PacketWriter out = new PacketWriter();
        GtidCodec.writeSet(NUMBERING.listGtids(30), out);
        assertThat(GtidCodec.readSet(new PayloadReader(out.drainBytes())))
                .hasToString(OLD + ":11-22,\n" + CURRENT + ":23-32");
    }
}
