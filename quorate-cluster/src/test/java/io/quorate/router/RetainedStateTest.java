package io.quorate.router;

import static io.quorate.mysql.TestPackets.assertFailsWith;

import io.quorate.base.ErrorCode;
import io.quorate.mysql.relay.SessionState;
import io.quorate.mysql.server.MemoryPool;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetainedStateTest {
    @Test
    void countsOverheadOfSmallEntries() {
        RetainedState state = new RetainedState(new MemoryPool("session state", 100_000));
        Map<Long, byte[]> entries =
                LongStream.range(0, 10_000).boxed().collect(Collectors.toMap(key -> key, _ -> new byte[2]));
        assertFailsWith(
                ErrorCode.OUT_OF_RESOURCES, () -> state.applyUpdate(new SessionState(false, false, 0, 0, entries)));
    }
}
