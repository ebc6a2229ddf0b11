package io.quorate.mysql.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PasswordHashTest {
    private static final String USER = "shop";
    private static final String PASSWORD = "correct password";
    private static final PasswordHash HASH = PasswordHash.fromPassword(USER, PASSWORD);
    private static final byte[] VERIFIER = NativePassword.computeVerifier(PASSWORD);

    private static Optional<byte[]> verifyResponse(byte[] response) {
        return PasswordHash.parseText(HASH.formatText())
                .verifyProof(new PasswordProof(new byte[20], new byte[0], response, new byte[0]));
    }

    @Test
    void acceptsOnlyProofOfSameUserAndPassword() {
        assertThat(verifyResponse(NativePassword.computeProof(USER, PASSWORD))).contains(VERIFIER);
        assertThat(verifyResponse(NativePassword.computeProof(USER + "@g1", PASSWORD)))
                .contains(VERIFIER);
        assertThat(verifyResponse(NativePassword.computeProof(USER, PASSWORD + " ")))
                .isEmpty();
        assertThat(verifyResponse(NativePassword.computeProof("other", PASSWORD)))
                .isEmpty();
        assertThat(verifyResponse(new byte[0])).isEmpty();
    }

    @Test
    void storesNoUnsaltedValue() {
        PasswordHash second = PasswordHash.fromPassword(USER, PASSWORD);

        assertThat(Stream.of(
                        NativePassword.computeVerifier(PASSWORD),
                        NativePassword.computeProof(USER, PASSWORD),
                        second.salt(),
                        second.hash()))
                .map(HexFormat.of()::formatHex)
                .noneMatch(HASH.formatText()::contains);
    }
}
