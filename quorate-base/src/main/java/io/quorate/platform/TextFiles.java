package io.quorate.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Reads the UTF-8 files that users write, without the byte order mark that some editors add. */
public final class TextFiles {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private TextFiles() {}

    public static InputStream openText(Path file) throws IOException {
        InputStream input = new BufferedInputStream(Files.newInputStream(file));
        try {
            input.mark(BYTE_ORDER_MARK.length);
            if (!Arrays.equals(input.readNBytes(BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
                input.reset();
            }
            return input;
        } catch (IOException e) {
            input.close();
            throw e;
        }
    }

    public static String readText(Path file) throws IOException {
        try (InputStream input = openText(file)) {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(input.readAllBytes()))
                    .toString();
        } catch (CharacterCodingException _) {
            throw new IOException("the file is not valid UTF-8; save it in that encoding");
        }
    }
}
