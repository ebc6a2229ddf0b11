package io.quorate.schema.value;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * A product of decimals with more than {@link #MAX_SCALE} fractional digits, or a sum that has its scale from one. MySQL
 * computes with up to 36 digits, but stores only the first 31 in a string column. It stores all those of a quotient.
 */
public final class LongProduct extends BigDecimal {
    public static final int MAX_SCALE = 31;

    /** {@link #MAX_SCALE}, rounded up to MySQL's groups of 9 digits. */
    private static final int MAX_COMPUTED_SCALE = 36;

    private static final long serialVersionUID = 1;

    private LongProduct(BigDecimal value) {
        super(value.unscaledValue(), value.scale());
    }

    /** Returns {@code product} as an instance of this class if its scale exceeds {@link #MAX_SCALE}. */
    public static BigDecimal markProduct(BigDecimal product) {
        return product.scale() > MAX_SCALE
                ? new LongProduct(product.setScale(Math.min(product.scale(), MAX_COMPUTED_SCALE), RoundingMode.DOWN))
                : product;
    }

    /** Like {@link #markProduct}, for the sum, difference or remainder {@code result} of {@code left} and {@code right}. */
    public static BigDecimal markSum(BigDecimal left, BigDecimal right, BigDecimal result) {
        return Math.max(getStoredScale(left), getStoredScale(right)) <= MAX_SCALE ? markProduct(result) : result;
    }

    /** Returns the number of fractional digits of {@code value} in a string column. */
    public static int getStoredScale(BigDecimal value) {
        return value instanceof LongProduct ? MAX_SCALE : value.scale();
    }

    @Override
    public BigDecimal negate() {
        return new LongProduct(super.negate());
    }

    BigDecimal truncateFraction() {
        return setScale(MAX_SCALE, RoundingMode.DOWN);
    }
}
