package io.quorate.schema.value;

import static java.util.stream.Collectors.joining;

import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A value of an ENUM or SET column.
 *
 * @param index for an ENUM, 1 for the first label, and 0 for the empty value that INSERT IGNORE stores for an unknown
 *     label; for a SET, one bit for each member, the lowest for the first
 */
public record EnumValue(long index, Text label) {
    public static EnumValue of(ColumnType type, long index) {
        List<String> labels = type.enumValues();
        if (type.kind() == TypeKind.SET) {
            return new EnumValue(
                    index,
                    Text.of(IntStream.range(0, labels.size())
                            .filter(bit -> (index & (1L << bit)) != 0)
                            .mapToObj(labels::get)
                            .collect(joining(","))));
        }
        return new EnumValue(index, index == 0 ? Text.EMPTY : Text.of(labels.get((int) index - 1)));
    }
}
