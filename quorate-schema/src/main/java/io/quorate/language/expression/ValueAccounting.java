package io.quorate.language.expression;

import io.quorate.base.ByteWriter;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.schema.Collation;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.Text;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the memory and work of computed values. A computed string counts toward its statement's memory until
 * the operator that consumes it returns, or until the end of the row if there is none.
 */
public final class ValueAccounting {
    /** Shorter strings need no working memory beyond what every statement may use without a reservation. */
    private static final int MIN_RESERVED_LENGTH = 1 << 10;

    /** Up to this size, reserving for the worst case costs less than examining the characters. */
    private static final int MAX_UNEXAMINED_BYTES = 1 << 20;

    private static final int BYTES_PER_WORK_UNIT = 128;

    /** The decoded operand, the result, and the encoded result. */
    private static final int SINGLE_BYTE_WORKING_FACTOR = 3;

    /** Java decodes such text to UTF-16, and encodes it through a buffer of three bytes for each character. */
    private static final int MULTIBYTE_WORKING_FACTOR = 8;

    /** A buffer that grows by doubling, and the copy of its content. */
    private static final int BUFFER_FACTOR = 3;

    private ValueAccounting() {}

    /** Returns {@code call} with accounting for its result, and for {@code operandCount} evaluations of operands. */
    public static Expression accountCall(Expression call, int operandCount) {
        UnaryOperator<Evaluator> wrapper = evaluator -> (row, context) -> {
            context.recordEvaluations(operandCount);
            StatementMemory memory = context.getStatementMemory();
            long mark = memory.openScope();
            Object result;
            try {
                result = evaluator.evaluate(row, context);
            } finally {
                memory.closeScope(mark);
            }
            memory.addScopeBytes(MemoryAccount.getStringLength(result));
            return result;
        };
        return call.withEvaluator(wrapKeepingKind(call.evaluator(), wrapper));
    }

    /** Returns an evaluator that applies {@code function} to each value of {@code string} that is not NULL. */
    static Evaluator accountConversion(
            Evaluator string, BiFunction<Object, EvaluationContext, @Nullable Object> function) {
        return (row, context) -> {
            StatementMemory memory = context.getStatementMemory();
            long mark = memory.openScope();
            Object result;
            long resultBytes;
            try {
                Object operand = string.evaluate(row, context);
                if (operand == null) {
                    return null;
                }
                long operandBytes = memory.getScopeBytes(mark);
                memory.reserveWorkingBytes(recordOperand(operand, context));
                result = function.apply(operand, context);
                resultBytes = memory.getScopeBytes(mark)
                        + (sharesBytes(operand, result) ? 0 : MemoryAccount.getStringLength(result) - operandBytes);
            } finally {
                memory.closeScope(mark);
            }
            memory.addScopeBytes(resultBytes);
            return result;
        };
    }

    /** Evaluates a value that is kept until the end of the attempt. */
    static @Nullable Object evaluateRetained(Evaluator evaluator, @Nullable Object[] row, EvaluationContext context) {
        StatementMemory memory = context.getStatementMemory();
        long mark = memory.openScope();
        Object value;
        long bytes;
        try {
            value = evaluator.evaluate(row, context);
            bytes = memory.getScopeBytes(mark);
        } finally {
            memory.closeScope(mark);
        }
        memory.addAttemptBytes(bytes);
        return value;
    }

    /** Accounts for a function that reads {@code operands} and computes a result of about their size. */
    public static void reserveForOperands(Object[] operands, EvaluationContext context) {
        long bytes = 0;
        for (Object operand : operands) {
            bytes += recordOperand(operand, context);
        }
        context.getStatementMemory().reserveWorkingBytes(bytes);
    }

    /** Reserves the memory for encoding {@code text} as UTF-8. */
    public static void reserveForEncoding(String text, EvaluationContext context) {
        long multibyteBytes = (long) MULTIBYTE_WORKING_FACTOR * text.length();
        if (multibyteBytes <= MAX_UNEXAMINED_BYTES || !isAscii(text)) {
            context.getStatementMemory().reserveWorkingBytes(multibyteBytes);
        }
    }

    private static boolean isAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) > Byte.MAX_VALUE) {
                return false;
            }
        }
        return true;
    }

    /** Reserves the memory for building a string of {@code length} bytes by appending to a buffer. */
    public static void reserveForBuffer(long length, EvaluationContext context) {
        context.getStatementMemory().reserveWorkingBytes(BUFFER_FACTOR * length);
    }

    /** Reserves the memory for the collation key of {@code value}, if it is text. One character can have 18 weights. */
    public static void reserveForKey(@Nullable Object value, Collation collation, EvaluationContext context) {
        if (value instanceof Text text && text.bytes().length >= MIN_RESERVED_LENGTH) {
            reserveForBuffer(
                    text.isAscii() ? text.bytes().length : measureKey(text.bytes(), collation, context), context);
        }
    }

    private static long measureKey(byte[] text, Collation collation, EvaluationContext context) {
        CollationKeys keys = CollationKeys.of(collation);
        ByteWriter part = new ByteWriter();
        long keyLength = 0;
        for (int offset = 0; offset < text.length; offset += MIN_RESERVED_LENGTH) {
            context.recordWork(MIN_RESERVED_LENGTH / BYTES_PER_WORK_UNIT);
            part.reset();
            keys.appendKey(text, offset, Math.min(MIN_RESERVED_LENGTH, text.length - offset), part);
            keyLength += part.length();
        }
        return keyLength;
    }

    /** Records the work of reading {@code operand}, and returns the working memory for processing it. */
    private static long recordOperand(Object operand, EvaluationContext context) {
        int length = MemoryAccount.getStringLength(operand);
        if (length >= BYTES_PER_WORK_UNIT) {
            context.recordWork(length / BYTES_PER_WORK_UNIT);
        }
        if (length < MIN_RESERVED_LENGTH) {
            return 0;
        }
        // A worker yields its slot only after a small unit of work.
        context.recordWork(1);
        return (long) length
                * (operand instanceof Text text && !text.isAscii()
                        ? MULTIBYTE_WORKING_FACTOR
                        : SINGLE_BYTE_WORKING_FACTOR);
    }

    private static boolean sharesBytes(Object operand, @Nullable Object result) {
        return result != null
                && MemoryAccount.getStringLength(operand) > 0
                && MemoryAccount.getStringLength(result) > 0
                && Conversions.getBytes(operand) == Conversions.getBytes(result);
    }

    private static Evaluator wrapKeepingKind(Evaluator evaluator, UnaryOperator<Evaluator> wrapper) {
        return switch (evaluator) {
            case Evaluator.Converted(Evaluator.SelectedTemporal(Evaluator delegate, Evaluator text), boolean _) ->
                new Evaluator.Converted(new Evaluator.SelectedTemporal(wrapper.apply(delegate), wrapper.apply(text)));
            case Evaluator.Converted(Evaluator delegate, boolean selectsTemporalLiteral) ->
                new Evaluator.Converted(wrapper.apply(delegate), selectsTemporalLiteral);
            case Evaluator.SelectedAlternative(Evaluator delegate) ->
                new Evaluator.SelectedAlternative(wrapper.apply(delegate));
            case Evaluator.Product(Evaluator delegate) -> new Evaluator.Product(wrapper.apply(delegate));
            case Evaluator.VariableScale(Evaluator delegate, Evaluator output) ->
                new Evaluator.VariableScale(wrapper.apply(delegate), wrapper.apply(output));
            case Evaluator.SelectedNumber selected ->
                new Evaluator.SelectedNumber(
                        wrapper.apply(selected.delegate()), selected.converter().andThen(wrapper));
            // The other kinds have at most one operand, so they neither hold a value nor repeat an evaluation.
            case Record _ -> evaluator;
            default -> wrapper.apply(evaluator);
        };
    }
}
