package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.FileAccess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredKeyScannerTest {
    @TempDir
    private Path directory;

    @Test
    void listsEveryKeyOfViewWhileWritesFlushesAndCompactionsContinue() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        try (LookupScenario scenario = new LookupScenario(directory, 1, 0, 64 << 10, 16 << 20)) {
            scenario.writeBatch(20_000, true);
            scenario.store.flush();
            scenario.ingestFile();
            scenario.writeBatch(5000, true);
            try (ReadView view = scenario.store.openReadView()) {
                long keyspaceId = LookupScenario.getKeyspaceId(view, 1);
                Set<ByteBuffer> scanned = new HashSet<>();
                for (byte[] start = {}; start != null; ) {
                    start = StoredKeyScanner.scanKeys(
                            view,
                            keyspaceId,
                            start,
                            500,
                            FileAccess.CACHED,
                            entry -> scanned.add(ByteBuffer.wrap(entry.copyKey())));
                    scenario.writeBatch(500, true);
                    if (scanned.size() > 2000 && random.nextInt(3) == 0) {
                        scenario.store.flush();
                    }
                }

                int keyCount = 0;
                try (Cursor cursor = view.openCursor(keyspaceId, null, null, false)) {
                    for (; cursor.next(); keyCount++) {
                        assertThat(scanned.contains(ByteBuffer.wrap(cursor.getKey())))
                                .as("key %d is listed", keyCount)
                                .isTrue();
                    }
                }
                assertThat(scanned.size()).isBetween(keyCount, keyCount * 11 / 10);
            }
        }
    }
}
