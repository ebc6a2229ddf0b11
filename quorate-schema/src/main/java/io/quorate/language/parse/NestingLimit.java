package io.quorate.language.parse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.function.Supplier;

/**
 * Bounds the recursion of the parsers, and the height of the syntax tree, over which planning and evaluation recurse.
 * The two differ because a loop builds the tree of a chain such as {@code a + b + c}.
 */
final class NestingLimit {
    static final int MAX_PARENTHESIS_DEPTH = 64;
    private static final int MAX_TREE_HEIGHT = 200;

    private int recursionDepth;

    /** The height of the highest tree that the innermost {@link #readSubtree} call has read so far. */
    private int height;

    static SqlException createError() {
        return new SqlException(
                ErrorCode.STACK_OVERRUN,
                "Expression is nested too deeply: the limits are %d levels of parentheses and %d levels of operators"
                        .formatted(MAX_PARENTHESIS_DEPTH, MAX_TREE_HEIGHT));
    }

    <T> T readSubtree(Supplier<T> reader) {
        if (++recursionDepth > MAX_TREE_HEIGHT + MAX_PARENTHESIS_DEPTH) {
            throw createError();
        }
        int siblingHeight = height;
        height = 0;
        T subtree = reader.get();
        height = Math.max(height, siblingHeight);
        recursionDepth--;
        return subtree;
    }

    /** Returns {@code parent}, a new node above everything that the innermost {@link #readSubtree} call has read. */
    <T> T addLevel(T parent) {
        if (++height > MAX_TREE_HEIGHT) {
            throw createError();
        }
        return parent;
    }
}
