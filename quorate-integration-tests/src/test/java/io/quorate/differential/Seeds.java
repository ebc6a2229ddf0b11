package io.quorate.differential;

import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** The seeds of the differential tests: {@code -Ddifferential.firstSeed} and {@code -Ddifferential.seedCount}. */
final class Seeds {
    private Seeds() {}

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("differential.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("differential.seedCount", 20));
    }

    /** Returns a generator whose first values are unrelated to those of adjacent seeds. */
    static Random createRandom(long seed) {
        return Random.from(new SplittableRandom(seed));
    }
}
