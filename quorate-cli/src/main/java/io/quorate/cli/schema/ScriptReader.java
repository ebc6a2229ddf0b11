package io.quorate.cli.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.base.ByteWriter;
import io.quorate.mysql.statement.StatementScanner;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Splits a SQL script into statements as the mysql client does, without holding the whole script in memory. */
final class ScriptReader {
    private static final int MAX_PENDING_BYTES = 64 << 20;
    private static final int BLOCK_SIZE = 1 << 16;
    private static final Pattern DELIMITER_COMMAND = Pattern.compile("(?i)DELIMITER\\s+(\\S+)");
    private static final Pattern SEPARATORS_AND_COMMENTS =
            Pattern.compile("(?s)(?:[\\s;]|(?:--(?=\\s)|#)[^\\n]*+|/\\*(?!!).*?\\*/)*+");
    private static final String DEFAULT_DELIMITER = ";";

    private final ObjLongConsumer<byte[]> handler;

    /** The text after the last complete statement; its last line starts at {@link #lineOffset}. */
    private final ByteWriter pending = new ByteWriter();

    private int lineOffset;
    private long pendingLineNumber = 1;
    private String delimiter = DEFAULT_DELIMITER;

    /** Creates a reader that passes each statement and the number of its first line to {@code handler}. */
    ScriptReader(ObjLongConsumer<byte[]> handler) {
        this.handler = handler;
    }

    void readScript(InputStream input) throws IOException {
        for (byte[] block = input.readNBytes(BLOCK_SIZE); block.length > 0; block = input.readNBytes(BLOCK_SIZE)) {
            for (byte value : block) {
                pending.writeByte(value);
                if (value == '\n') {
                    finishLine();
                }
            }
            if (pending.length() > MAX_PENDING_BYTES) {
                throw new IOException("the statement at line %d is longer than %d bytes"
                        .formatted(pendingLineNumber, MAX_PENDING_BYTES));
            }
        }
        finishLine();
        emitStatements(true);
    }

    private void finishLine() {
        String line =
                new String(pending.array(), lineOffset, pending.length() - lineOffset, ISO_8859_1).stripTrailing();
        Matcher command = DELIMITER_COMMAND.matcher(line);
        if (command.matches() && findStatementStart(new String(pending.toByteArray(), ISO_8859_1), 0) == lineOffset) {
            delimiter = command.group(1);
            Arrays.fill(pending.array(), lineOffset, lineOffset + line.length(), (byte) ' ');
        } else if (line.endsWith(delimiter)) {
            boolean isCustom = !delimiter.equals(DEFAULT_DELIMITER);
            if (isCustom) {
                int end = lineOffset + line.length();
                Arrays.fill(pending.array(), end - delimiter.length(), end, (byte) ' ');
            }
            emitStatements(isCustom);
        }
        lineOffset = pending.length();
    }

    private void emitStatements(boolean includeUnterminated) {
        byte[] text = pending.toByteArray();
        int consumed = 0;
        String characters = new String(text, ISO_8859_1);
        int start = findStatementStart(characters, 0);
        while (start < text.length) {
            int end = delimiter.equals(DEFAULT_DELIMITER)
                    ? StatementScanner.findStatementEnd(text, start, true, false)
                    : text.length;
            if (end == text.length && !includeUnterminated) {
                break;
            }
            handler.accept(Arrays.copyOfRange(text, start, end), pendingLineNumber + countLines(text, consumed, start));
            pendingLineNumber += countLines(text, consumed, end);
            consumed = Math.min(end + 1, text.length);
            start = findStatementStart(characters, end);
        }
        pending.reset();
        pending.writeBytes(text, consumed, text.length - consumed);
    }

    private static int findStatementStart(String characters, int offset) {
        Matcher skipped = SEPARATORS_AND_COMMENTS.matcher(characters).region(offset, characters.length());
        return skipped.lookingAt() ? skipped.end() : offset;
    }

    private static long countLines(byte[] text, int start, int end) {
        return IntStream.range(start, end)
                .filter(offset -> text[offset] == '\n')
                .count();
    }
}
