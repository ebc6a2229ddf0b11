package io.quorate.language.function;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Expression;
import io.quorate.language.syntax.Node;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** The scalar functions and operators by upper-case name. */
final class FunctionRegistry {
    static final int UNLIMITED = Integer.MAX_VALUE;
    private static final FunctionRegistry INSTANCE = new FunctionRegistry();

    record Definition(int minArgumentCount, int maxArgumentCount, Function<FunctionCall, Expression> binder) {}

    private final Map<String, Definition> definitions = new HashMap<>();

    private FunctionRegistry() {
        Predicates.registerAll(this);
        ExactOperands.registerAll(this);
        Arithmetic.registerAll(this);
        ConditionalFunctions.registerAll(this);
        NumericFunctions.registerAll(this);
        StringFunctions.registerAll(this);
        StringSearchFunctions.registerAll(this);
        EncodingFunctions.registerAll(this);
        JsonFunctions.registerAll(this);
        JsonConstruction.registerAll(this);
        DateParsing.registerAll(this);
        ClockFunctions.registerAll(this);
        TemporalFunctions.registerAll(this);
        Intervals.registerAll(this);
        SessionFunctions.registerAll(this);
        GtidFunctions.registerAll(this);
    }

    static Definition getDefinition(Node.Call call) {
        Definition definition = INSTANCE.definitions.get(call.name());
        if (definition == null) {
            throw SqlException.unsupported("function " + call.name());
        }
        if (call.arguments().size() < definition.minArgumentCount()
                || call.arguments().size() > definition.maxArgumentCount()) {
            throw createArgumentCountError(call.name());
        }
        return definition;
    }

    static SqlException createArgumentCountError(String name) {
        return new SqlException(
                ErrorCode.INCORRECT_PARAMETER_COUNT,
                "Incorrect parameter count in the call to native function '" + name + "'");
    }

    static Expression bindCall(FunctionCall call) {
        Definition definition = getDefinition(call.syntax());
        call.checkCharacterSets();

        return call.markConstantString(call.addAccounting(ResultDigits.narrowType(
                call.getName(), definition.binder().apply(JsonOperands.convertArithmeticOperands(call)))));
    }

    /** Defines a function under each of the comma-separated {@code names}. */
    void define(String names, int minArgumentCount, int maxArgumentCount, Function<FunctionCall, Expression> binder) {
        Arrays.stream(names.split(","))
                .forEach(name -> definitions.put(name, new Definition(minArgumentCount, maxArgumentCount, binder)));
    }

    void define(String names, int argumentCount, Function<FunctionCall, Expression> binder) {
        define(names, argumentCount, argumentCount, binder);
    }
}
