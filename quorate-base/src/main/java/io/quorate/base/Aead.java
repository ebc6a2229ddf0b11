package io.quorate.base;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;

/** AES-256-GCM with keys from HKDF-SHA256. Thread-safe. */
public final class Aead {
    public static final int NONCE_BYTES = 12;
    public static final int TAG_BYTES = 16;

    private static final int KEY_BYTES = 32;

    /** The JVM uses the processor's AES instructions only in methods that are called often, which is 30 times as fast. */
    private static final int UPDATE_BYTES = 1024;

    private static final int WARM_UP_BYTES = 24 << 20;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final SecretKey key;

    /** Derives the key from {@code secret}. Different values of {@code context} give independent keys. */
    public Aead(byte[] secret, byte[] context) {
        try {
            key = KDF.getInstance("HKDF-SHA256")
                    .deriveKey(
                            "AES", HKDFParameterSpec.ofExtract().addIKM(secret).thenExpand(context, KEY_BYTES));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no HKDF-SHA256", e);
        }
    }

    /** For a process that only decrypts, which the JDK does in one call: compiles the code that both directions share. */
    public static void warmUpCipher() {
        new Aead(new byte[KEY_BYTES], new byte[0]).encrypt(new byte[0], ByteBuffer.allocate(WARM_UP_BYTES));
    }

    public static byte[] generateRandomBytes(int count) {
        byte[] bytes = new byte[count];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    /** Returns {@code header} as it is, followed by a random nonce and the ciphertext with its tag. */
    public byte[] encrypt(byte[] header, ByteBuffer plaintext) {
        byte[] nonce = generateRandomBytes(NONCE_BYTES);
        ByteBuffer output = ByteBuffer.allocate(header.length + NONCE_BYTES + plaintext.remaining() + TAG_BYTES)
                .put(header)
                .put(nonce);
        try {
            Cipher cipher = createCipher(Cipher.ENCRYPT_MODE, nonce);
            for (int offset = plaintext.position(); offset < plaintext.limit(); offset += UPDATE_BYTES) {
                cipher.update(plaintext.slice(offset, Math.min(UPDATE_BYTES, plaintext.limit() - offset)), output);
            }
            cipher.doFinal(ByteBuffer.allocate(0), output);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no AES-GCM", e);
        }
        return output.array();
    }

    /** Returns nothing if {@code input} was encrypted with another key, or has changed after its header. */
    public Optional<byte[]> decrypt(byte[] input, int headerBytes) {
        int offset = headerBytes + NONCE_BYTES;
        if (input.length < offset + TAG_BYTES) {
            return Optional.empty();
        }
        try {
            return Optional.of(createCipher(Cipher.DECRYPT_MODE, Arrays.copyOfRange(input, headerBytes, offset))
                    .doFinal(input, offset, input.length - offset));
        } catch (AEADBadTagException _) {
            return Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no AES-GCM", e);
        }
    }

    private Cipher createCipher(int mode, byte[] nonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, nonce));
        return cipher;
    }
}
