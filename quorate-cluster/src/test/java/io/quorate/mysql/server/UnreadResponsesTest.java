package io.quorate.mysql.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UnreadResponsesTest {
    private final List<String> disconnectedClients = new ArrayList<>();
    private long nowNanos;
    private final UnreadResponses responses = new UnreadResponses(new MemoryPool("responses", 100), () -> nowNanos);

    @Test
    void disconnectsTheLongestStalledClientsOnlyOnceMemoryIsScarce() {
        reserveMemory("reading", 20).release();
        reserveMemory("oldest", 30);
        reserveMemory("older", 35);
        nowNanos += TimeUnit.SECONDS.toNanos(30);

        reserveMemory("first", 10);
        assertThat(disconnectedClients).isEmpty();

        reserveMemory("second", 15);
        assertThat(disconnectedClients).containsExactly("oldest");
    }

    @Test
    void refusesAResponseIfNoClientIsStalled() {
        UnreadResponses.Reservation reservation = reserveMemory("reading", 90);

        assertThatThrownBy(() -> reserveMemory("refused", 20)).isInstanceOf(SqlException.class);
        reservation.release();
        reserveMemory("accepted", 100);
        assertThat(disconnectedClients).isEmpty();
    }

    private UnreadResponses.Reservation reserveMemory(String client, int byteCount) {
        return responses.reserveMemory(byteCount, () -> disconnectedClients.add(client));
    }
}
