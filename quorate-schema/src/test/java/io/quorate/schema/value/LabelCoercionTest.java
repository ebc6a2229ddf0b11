package io.quorate.schema.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.CollationKeys;
import java.lang.management.ManagementFactory;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LabelCoercionTest {
    private static final String EXPANDING_CHARACTER = "\ufdfa";
    private static final String IGNORED_CHARACTER = "\u200b";

    @ParameterizedTest
    @CsvSource({"ENUM, x", "SET, x", "ENUM, " + EXPANDING_CHARACTER, "SET, " + EXPANDING_CHARACTER})
    void allocatesFewCopiesOfALongText(TypeKind kind, String character) {
        List<String> labels =
                IntStream.range(0, 60).mapToObj(number -> "label" + number).toList();
        ColumnType type = new ColumnType(kind, 7, 0, false, Collation.UTF8MB4_UNICODE_520_CI, labels);
        Text text = Text.of(character.repeat(300_000));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        assertThat(coerceToIndex(Text.of("LABEL0"), type)).isEqualTo(1);

        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        long index = coerceToIndex(text, type);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;

        assertThat(index).isZero();
        assertThat(allocatedBytes).isLessThan(10L * text.bytes().length);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "UTF8MB4_.*")
    void findsTheFirstLabelThatIsEqualInTheCollation(Collation collation) {
        List<String> labels = List.of("a", "a.", "strasse", "é b", EXPANDING_CHARACTER);
        ColumnType type = ColumnType.ofEnum(labels, collation);
        CollationKeys keys = CollationKeys.of(collation);

        for (String text : List.of(
                "A",
                "A.",
                "Straße",
                "E B",
                "a." + " ".repeat(1000) + "x",
                IGNORED_CHARACTER.repeat(1000) + "A",
                EXPANDING_CHARACTER + IGNORED_CHARACTER)) {
            int expectedPosition = IntStream.range(0, labels.size())
                    .filter(position ->
                            keys.isEqualWithoutPadding(labels.get(position).getBytes(UTF_8), text.getBytes(UTF_8)))
                    .findFirst()
                    .orElse(-1);

            assertThat(coerceToIndex(Text.of(text), type)).as(text).isEqualTo(expectedPosition + 1);
        }
    }

    @Test
    void findsRepeatedMembersOfALongList() {
        ColumnType type = new ColumnType(TypeKind.SET, 7, 0, false, Collation.DEFAULT, List.of("a", "b", "c", "d"));
        String unknownMembers =
                IntStream.range(0, 3000).mapToObj(number -> "x" + number + ",").collect(Collectors.joining());

        assertThat(coerceToIndex(Text.of("A,".repeat(100) + "b," + unknownMembers + "D,D"), type))
                .isEqualTo(0b1011);
    }

    private static long coerceToIndex(Text text, ColumnType type) {
        CoercionErrors errors = new CoercionErrors(Column.of(0, "c", type, false), 0, _ -> {});
        return LabelCoercion.coerceLabel(text, type, ZoneOffset.UTC, errors).index();
    }
}
