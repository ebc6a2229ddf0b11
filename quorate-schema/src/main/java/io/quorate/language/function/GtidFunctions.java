package io.quorate.language.function;

import io.quorate.language.expression.Conversions;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.GtidSet;
import io.quorate.schema.value.Text;

/** The operations on GTID sets, with which consumers of the binary log check their positions. */
final class GtidFunctions {
    private GtidFunctions() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define(
                "GTID_SUBTRACT",
                2,
                call -> call.bindFunction(
                        ColumnType.of(TypeKind.MEDIUMTEXT),
                        arguments -> Text.of(subtractSets(arguments).toString()),
                        ArgumentType.STRING,
                        ArgumentType.STRING));
        registry.define(
                "GTID_SUBSET",
                2,
                call -> call.bindFunction(
                        ColumnType.BIGINT,
                        arguments ->
                                Conversions.fromBoolean(subtractSets(arguments).isEmpty()),
                        ArgumentType.STRING,
                        ArgumentType.STRING));
    }

    private static GtidSet subtractSets(Arguments arguments) {
        return GtidSet.parse(arguments.getString(0)).subtract(GtidSet.parse(arguments.getString(1)));
    }
}
