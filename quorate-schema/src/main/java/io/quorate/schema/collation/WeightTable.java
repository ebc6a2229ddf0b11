package io.quorate.schema.collation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.quorate.schema.Collation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.GZIPInputStream;

/**
 * The primary weights of every code point under one collation. Immutable.
 *
 * <p>A table is a list of runs. Each line of its resource holds, in hexadecimal, the run's first code point, the amount
 * (0 or 1) by which the last weight grows from one code point to the next, and the weights of the first code point.
 */
final class WeightTable {
    private static final int BLOCK_BITS = 8;

    /** Orders by code point. */
    static final WeightTable CODE_POINTS = new WeightTable(List.of(new Run(0, 1, new int[] {0})));

    private record Run(int firstCodePoint, int step, int[] weights) {}

    private final int[] firstCodePoints;

    /** For each block of code points, the run of its first one. It narrows the search for the others. */
    private final int[] blockRuns = new int[(Character.MAX_CODE_POINT >> BLOCK_BITS) + 2];

    private final byte[] steps;
    private final int[] weightOffsets;
    private final char[] weights;

    private WeightTable(List<Run> runs) {
        firstCodePoints = runs.stream().mapToInt(Run::firstCodePoint).toArray();
        steps = new byte[runs.size()];
        weightOffsets = new int[runs.size() + 1];
        weights = new char[runs.stream().mapToInt(run -> run.weights.length).sum()];
        int offset = 0;
        for (int i = 0; i < runs.size(); i++) {
            steps[i] = (byte) runs.get(i).step;
            for (int weight : runs.get(i).weights) {
                weights[offset++] = (char) weight;
            }
            weightOffsets[i + 1] = offset;
        }
        Arrays.setAll(blockRuns, block -> searchRuns(block << BLOCK_BITS, 0, runs.size()));
    }

    static WeightTable loadResource(Collation collation) {
        String name = collation.getSqlName() + ".txt.gz";
        try (InputStream resource = requireNonNull(WeightTable.class.getResourceAsStream(name), name);
                BufferedReader reader =
                        new BufferedReader(new InputStreamReader(new GZIPInputStream(resource), UTF_8))) {
            return new WeightTable(reader.lines().map(WeightTable::parseRun).toList());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read collation resource " + name, e);
        }
    }

    private static Run parseRun(String line) {
        String[] fields = line.split(" ", -1);
        int[] runWeights = new int[fields.length - 2];
        Arrays.setAll(runWeights, i -> HexFormat.fromHexDigits(fields[i + 2]));
        return new Run(HexFormat.fromHexDigits(fields[0]), HexFormat.fromHexDigits(fields[1]), runWeights);
    }

    int findRun(int codePoint) {
        int block = codePoint >> BLOCK_BITS;
        return searchRuns(codePoint, blockRuns[block], blockRuns[block + 1] + 1);
    }

    private int searchRuns(int codePoint, int firstRun, int endRun) {
        int index = Arrays.binarySearch(firstCodePoints, firstRun, endRun, codePoint);
        return index >= 0 ? index : -index - 2;
    }

    int getWeightCount(int run) {
        return weightOffsets[run + 1] - weightOffsets[run];
    }

    int getWeight(int run, int codePoint, int weightIndex) {
        int increment = weightIndex == getWeightCount(run) - 1 ? steps[run] * (codePoint - firstCodePoints[run]) : 0;
        return weights[weightOffsets[run] + weightIndex] + increment;
    }
}
