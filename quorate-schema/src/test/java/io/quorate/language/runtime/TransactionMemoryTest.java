package io.quorate.language.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TransactionMemoryTest {
    private static final long MEBIBYTE = 1 << 20;

    private final TransactionMemory memory = new TransactionMemory(MemoryAccount.createPool(341 * MEBIBYTE));

    @Test
    void letsSomeOfTwelveTransactionsThatGrowInStepFinishInEveryRound() {
        for (int round = 0; round < 2; round++) {
            List<MemoryAccount> running = new ArrayList<>(Stream.generate(() -> memory.openAccount(256 * MEBIBYTE, ""))
                    .limit(12)
                    .toList());
            List<MemoryAccount> all = List.copyOf(running);

            // A refused client rolls back only after the others have sent their next statements.
            for (int step = 0; step < 60; step++) {
                running.removeIf(account -> !tryGrow(account));
            }

            assertThat(running).hasSize(1);
            all.forEach(MemoryAccount::releaseAll);
        }
    }

    private static boolean tryGrow(MemoryAccount account) {
        try {
            account.addBytes(MEBIBYTE);
            return true;
        } catch (SqlException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.TRANSACTION_TOO_LARGE);
            return false;
        }
    }
}
