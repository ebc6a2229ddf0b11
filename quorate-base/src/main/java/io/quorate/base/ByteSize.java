package io.quorate.base;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A positive size in the cluster file, such as {@code 512MiB}. */
public record ByteSize(long byteCount) {
    private static final List<String> UNITS = List.of("MiB", "GiB", "TiB");
    private static final Pattern PATTERN = Pattern.compile("([1-9]\\d{0,5}) ?([MGT]iB)");

    public static ByteSize parse(String text) {
        Matcher matcher = PATTERN.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "'" + text + "', expected an integer from 1 to 999999 and the unit MiB, GiB or TiB, such as 20GiB");
        }
        return new ByteSize(Long.parseLong(matcher.group(1)) << (20 + 10 * UNITS.indexOf(matcher.group(2))));
    }

    @Override
    public String toString() {
        int unitIndex = Math.clamp(Long.numberOfTrailingZeros(byteCount) / 10 - 2, 0, UNITS.size() - 1);
        return (byteCount >> (20 + 10 * unitIndex)) + UNITS.get(unitIndex);
    }
}
