package io.quorate.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.LexicalMode;
import io.quorate.language.parse.NormalizedStatement;
import io.quorate.language.parse.StatementNormalizer;
import io.quorate.language.parse.StatementText;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.sql.api.PreparedStatement;

/** Turns the text of a statement into its syntax tree, within the statement's memory. Thread-safe. */
record StatementResolver(StatementCache cache) {
    private static final int MAX_INLINE_TEXT_BYTES = 8 << 10;

    /** The buffer of the normalized text or of a literal, which grows by doubling, and the copy of its content. */
    private static final long SCAN_BYTES_PER_CHARACTER = 3;

    private static final long BYTES_PER_LITERAL = 56;
    private static final long PARSE_BYTES_PER_TOKEN = 256;

    /** Returns a text statement, with its literals as parameters. */
    Invocation resolveText(byte[] text, int offset, int sentLength, LexicalMode mode, StatementRunner runner) {
        int length = getLengthWithoutNul(text, offset, sentLength);
        StatementMemory memory = runner.memory;
        long literalBytes = 0;
        if (length > MAX_INLINE_TEXT_BYTES) {
            runner.control.requireWorker();
            literalBytes = length + BYTES_PER_LITERAL * estimateLiteralCount(text, offset, length);
            memory.reserveWorkingBytes(Math.max(SCAN_BYTES_PER_CHARACTER * length, literalBytes));
        }
        NormalizedStatement normalized = StatementNormalizer.extractLiterals(text, offset, length, mode);
        checkNotEmpty(normalized.text(), text, offset, length);
        memory.addStatementBytes(literalBytes);
        return new Invocation(
                getStatement(normalized.text(), memory), normalized.parameters(), normalized.additionalRows(), null);
    }

    /** Returns the statement of a text with placeholders. */
    CachedStatement resolvePrepared(PreparedStatement.Source source, StatementRunner runner) {
        byte[] text = source.text();
        if (text.length > MAX_INLINE_TEXT_BYTES) {
            runner.control.requireWorker();
            runner.memory.reserveWorkingBytes(SCAN_BYTES_PER_CHARACTER * text.length);
        }
        int length = getLengthWithoutNul(text, 0, text.length);
        StatementText normalized = StatementNormalizer.removeComments(text, 0, length, source.mode());
        checkNotEmpty(normalized, text, 0, length);
        return getStatement(normalized, runner.memory);
    }

    /** MySQL ignores one NUL byte that only white space and semicolons follow. */
    private static int getLengthWithoutNul(byte[] text, int offset, int length) {
        int index = length - 1;
        while (index >= 0 && "; \t\n\013\f\r".indexOf(text[offset + index]) >= 0) {
            index--;
        }
        return index >= 0 && text[offset + index] == 0 ? index : length;
    }

    private static void checkNotEmpty(StatementText normalized, byte[] text, int offset, int length) {
        if (normalized.bytes().length == 0 && new String(text, offset, length, UTF_8).isBlank()) {
            throw new SqlException(ErrorCode.EMPTY_QUERY, "Query was empty");
        }
    }

    private CachedStatement getStatement(StatementText text, StatementMemory memory) {
        CachedStatement statement = cache.findStatement(text);
        if (statement == null) {
            memory.reserveWorkingBytes(
                    2L * text.bytes().length + PARSE_BYTES_PER_TOKEN * estimateTokenCount(text.bytes()));
            statement = new CachedStatement(text);
            cache.addStatement(statement);
        }
        // The cache can evict the tree while the statement runs.
        memory.addStatementBytes(statement.estimateTreeBytes());
        memory.releaseWorkingBytes();
        return statement;
    }

    /** Returns an upper bound, counting each run of digits and each pair of quotes. */
    private static int estimateLiteralCount(byte[] text, int offset, int length) {
        int numberCount = 0;
        int quoteCount = 0;
        boolean afterDigit = false;
        for (int index = offset; index < offset + length; index++) {
            boolean isDigit = text[index] >= '0' && text[index] <= '9';
            numberCount += isDigit && !afterDigit ? 1 : 0;
            quoteCount += text[index] == '\'' || text[index] == '"' ? 1 : 0;
            afterDigit = isDigit;
        }
        return Math.min(numberCount + quoteCount / 2, SqlLimits.MAX_LITERAL_COUNT);
    }

    /** Returns an upper bound, counting every character that is no space and does not continue a word. */
    private static int estimateTokenCount(byte[] text) {
        int count = 0;
        boolean afterLetter = false;
        for (byte character : text) {
            boolean isLetter = character < 0 || Character.isLetter(character);
            count += character == ' ' || (isLetter && afterLetter) ? 0 : 1;
            afterLetter = isLetter;
        }
        return Math.min(count, SqlLimits.MAX_TOKEN_COUNT);
    }
}
