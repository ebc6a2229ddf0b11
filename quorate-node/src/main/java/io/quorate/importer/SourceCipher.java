package io.quorate.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.cluster.security.AdminTokens;
import io.quorate.importer.source.ImportException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;

/**
 * Encrypts the options of a source with a key from the admin token, which every node has and no log, table file or
 * backup does. It remembers the tokens that a rotation has retired. Thread-safe.
 */
final class SourceCipher {
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final AdminTokens tokens;
    private final Set<String> knownTokens = ConcurrentHashMap.newKeySet();

    SourceCipher(AdminTokens tokens) {
        this.tokens = tokens;
        tokens.addListener(() -> knownTokens.addAll(tokens.listAcceptedTokens()));
        knownTokens.addAll(tokens.listAcceptedTokens());
    }

    byte[] sealSource(SourceOptions source) {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        ByteWriter output = new ByteWriter();
        output.writeBytes(nonce);
        output.writeBytes(
                runCipher(Cipher.ENCRYPT_MODE, tokens.getCurrentToken(), nonce, ImportEntry.encodeRecord(source))
                        .orElseThrow());
        return output.toByteArray();
    }

    SourceOptions openSource(byte[] sealed) {
        return knownTokens.stream()
                .flatMap(token -> decrypt(sealed, token).stream())
                .findFirst()
                .map(bytes -> ImportEntry.decodeRecord(bytes, SourceOptions.class))
                .orElseThrow(() -> new ImportException("the source options were encrypted with another admin token"));
    }

    boolean usesCurrentToken(byte[] sealed) {
        return decrypt(sealed, tokens.getCurrentToken()).isPresent();
    }

    private static Optional<byte[]> decrypt(byte[] sealed, String token) {
        ByteReader input = new ByteReader(sealed);
        return runCipher(Cipher.DECRYPT_MODE, token, input.readBytes(NONCE_BYTES), input.readBytes(input.remaining()));
    }

    /** Returns nothing if {@code input} was encrypted with another token. */
    private static Optional<byte[]> runCipher(int mode, String token, byte[] nonce, byte[] input) {
        try {
            SecretKey key = KDF.getInstance("HKDF-SHA256")
                    .deriveKey(
                            "AES",
                            HKDFParameterSpec.ofExtract()
                                    .addIKM(token.getBytes(UTF_8))
                                    .thenExpand("import source".getBytes(UTF_8), 32));
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
            return Optional.of(cipher.doFinal(input));
        } catch (AEADBadTagException e) {
            return Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no HKDF-SHA256 or AES-GCM", e);
        }
    }
}
