package io.quorate.store;

import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowConverter;
import java.util.function.Supplier;

/** How a build computes the rows of {@code target}. Each call of {@code converters} returns a new converter. */
public record LayoutConversion(TableDefinition source, TableDefinition target, Supplier<RowConverter> converters) {}
