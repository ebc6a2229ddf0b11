package io.quorate.schema.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.RandomSchemas;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.ColumnConversion;
import java.time.ZoneOffset;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;

class FieldConversionTest {
    @Property(tries = 20_000)
    void givesTheFieldOfTheGeneralConversionOrDeclines(@ForAll Random random) {
        RandomSchemas schemas = new RandomSchemas(random);
        ColumnType source = schemas.generateType();
        ColumnType target = random.nextBoolean() ? schemas.generateType() : schemas.generateSimilarType(source);
        Object value = source.kind().isString() && target.kind().isInteger()
                ? Coercion.coerceIgnoringErrors(
                        schemas.generateValue(ColumnType.BIGINT),
                        Column.of(0, "c", source, false),
                        ZoneOffset.UTC,
                        0,
                        _ -> {})
                : schemas.generateValue(source);
        ByteWriter output = new ByteWriter();

        FieldConversion.findFor(source, target).ifPresent(conversion -> {
            boolean converted = conversion.tryConvert(encodeField(source, value), 0, output);
            Statistics.collect(converted ? conversion.getClass() : Void.class);
            assertThat(output.toByteArray())
                    .as("%s from %s to %s", value, source, target)
                    .isEqualTo(
                            converted
                                    ? encodeField(
                                            target,
                                            ColumnConversion.convertValue(
                                                    value,
                                                    source,
                                                    Column.of(0, "c", target, false),
                                                    ZoneOffset.UTC,
                                                    ConversionVersion.LATEST))
                                    : new byte[0]);
        });
        Statistics.coverage(coverage -> Stream.of(FieldConversion.class.getPermittedSubclasses())
                .forEach(type -> coverage.check(type).count(count -> count > 20)));
    }

    private static byte[] encodeField(ColumnType type, Object value) {
        ByteWriter output = new ByteWriter();
        ValueCodec.writeValue(type, value, output);
        return output.toByteArray();
    }
}
