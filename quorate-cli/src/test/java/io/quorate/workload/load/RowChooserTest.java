package io.quorate.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowChooserTest {
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void drawsHalfOfTheRowsByZipf() {
        int rowCount = 100_000;
        int drawCount = 1_000_000;
        RowChooser chooser = new RowChooser(rowCount, 1);
        int[] counts = new int[rowCount];
        for (int draw = 0; draw < drawCount; draw++) {
            counts[chooser.chooseRow(random)]++;
        }
        Arrays.sort(counts);

        double zeta = IntStream.rangeClosed(1, rowCount)
                .mapToDouble(rank -> Math.pow(rank, -0.99))
                .sum();
        assertThat(counts[rowCount - 1] / (0.5 * drawCount / zeta)).isBetween(0.97, 1.03);
        assertThat(counts[rowCount / 2]).as("draws of the median row").isBetween(5, 7);
    }

    @Test
    void replacesDeletedRowWithInsertedOne() {
        RowChooser chooser = new RowChooser(1, 1);
        chooser.offerInsertedRow(5);

        assertThat(chooser.chooseRowToDelete(random)).isZero();
        assertThat(chooser.chooseRow(random)).isEqualTo(5);
    }
}
