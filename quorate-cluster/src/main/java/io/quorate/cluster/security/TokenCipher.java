package io.quorate.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.Aead;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Encrypts secrets for the replicated state with a key from the admin token, which every node has and no log, table file or
 * backup does. It remembers the tokens that a rotation has retired. Thread-safe.
 */
public final class TokenCipher {
    private final AdminTokens tokens;
    private final String purpose;
    private final Set<String> knownTokens = ConcurrentHashMap.newKeySet();

    /** {@code purpose} is part of the key, and so of the stored format. */
    public TokenCipher(AdminTokens tokens, String purpose) {
        this.tokens = tokens;
        this.purpose = purpose;
        tokens.addListener(() -> knownTokens.addAll(tokens.listAcceptedTokens()));
        knownTokens.addAll(tokens.listAcceptedTokens());
    }

    public byte[] sealSecret(byte[] secret) {
        return createAead(tokens.getCurrentToken()).encrypt(new byte[0], ByteBuffer.wrap(secret));
    }

    /** Returns nothing if {@code sealed} was encrypted with an unknown token. */
    public Optional<byte[]> openSecret(byte[] sealed) {
        return knownTokens.stream()
                .flatMap(token -> createAead(token).decrypt(sealed, 0).stream())
                .findFirst();
    }

    public boolean usesCurrentToken(byte[] sealed) {
        return createAead(tokens.getCurrentToken()).decrypt(sealed, 0).isPresent();
    }

    private Aead createAead(String token) {
        return new Aead(token.getBytes(UTF_8), purpose.getBytes(UTF_8));
    }
}
