package io.quorate.replication.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.log.LogSettings;
import io.quorate.replication.budget.FileSystemSpace.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileSystemSpaceTest {
    private static final long MIB = 1 << 20;

    /** The table of docs/operations/disk-space.md, in MiB. */
    @ParameterizedTest
    @CsvSource({
        "1536, 512, 512, 128",
        "10240, 1024, 1024, 512",
        "32768, 1536, 2048, 512",
        "512000, 2560, 4096, 2560",
        "2048000, 10240, 10240, 10240",
        "4194304, 16384, 16384, 16384"
    })
    void derivesTheDocumentedReserves(long total, long standard, long withBacklog, long small) {
        assertThat(measureSpace(0, total, 0).reserveBytes()).isEqualTo(standard * MIB);
        assertThat(measureSpace(0, total, 100_000).reserveBytes()).isEqualTo(withBacklog * MIB);
        assertThat(FileSystemSpace.of(0, total * MIB, LogSettings.SMALL.retentionBytes(), 0)
                        .reserveBytes())
                .isEqualTo(small * MIB);
    }

    @ParameterizedTest
    @ValueSource(longs = {640, 1024, 1500, 2048, 3072})
    void compactionOfLevel0FitsWhenGrowthStops(long compactionMebibytes) {
        long reserveMebibytes = measureSpace(0, 256_000, compactionMebibytes).reserveBytes() / MIB;
        assertThat(measureSpace(reserveMebibytes, 256_000, compactionMebibytes).getBytesAbove(Threshold.DELETIONS))
                .isGreaterThanOrEqualTo(compactionMebibytes * MIB);
    }

    /** The least free space and the estimate that were measured with 32 million rows on 24 GiB. */
    @Test
    void buildOfTheMainJobFitsWithoutReclaimingSpace() {
        assertThat(measureSpace(14_172 - 8_997, 256_000, 600).getBytesAbove(Threshold.RETENTION))
                .isGreaterThan(2000 * MIB);
    }

    @Test
    void outputOfARunningCompactionPausesABuildButDoesNotDeleteIt() {
        FileSystemSpace space = new FileSystemSpace(1100, 1000, 400);
        assertThat(space.isBelow(Threshold.BUILD_PROGRESS)).isTrue();
        assertThat(space.isBelow(Threshold.BUILD_FILES)).isFalse();
        assertThat(new FileSystemSpace(900, 1000, 900).isBelow(Threshold.BUILD_FILES))
                .isTrue();
    }

    private static FileSystemSpace measureSpace(long freeMebibytes, long totalMebibytes, long level0Mebibytes) {
        return FileSystemSpace.of(
                freeMebibytes * MIB,
                totalMebibytes * MIB,
                LogSettings.STANDARD.retentionBytes(),
                level0Mebibytes * MIB);
    }
}
