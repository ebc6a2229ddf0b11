package io.quorate.mysql.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PasswordHashTest {
    private static final String USER = "shop";
    private static final String PASSWORD = "correct password";
    private static final PasswordHash HASH = PasswordHash.fromPassword(USER, PASSWORD);
    private static final byte[] VERIFIER = AuthenticationPlugin.NATIVE_PASSWORD.computeVerifier(PASSWORD);

    private static Optional<byte[]> verifyResponse(AuthenticationPlugin plugin, byte[] response) {
        return PasswordHash.parseText(HASH.formatText())
                .verifyProof(new PasswordProof(plugin, new byte[20], new byte[0], response, new byte[0]));
    }

    @ParameterizedTest
    @EnumSource
    void acceptsOnlyProofOfSameUserAndPassword(AuthenticationPlugin plugin) {
        assertThat(verifyResponse(plugin, plugin.computeProof(USER, PASSWORD))).contains(VERIFIER);
        assertThat(verifyResponse(plugin, plugin.computeProof(USER + "@g1", PASSWORD)))
                .contains(VERIFIER);
        assertThat(verifyResponse(plugin, plugin.computeProof(USER, PASSWORD + " ")))
                .isEmpty();
        assertThat(verifyResponse(plugin, plugin.computeProof("other", PASSWORD)))
                .isEmpty();
        assertThat(verifyResponse(plugin, new byte[0])).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void storesNoUnsaltedValue(AuthenticationPlugin plugin) {
        PasswordHash second = PasswordHash.fromPassword(USER, PASSWORD);

        assertThat(Stream.of(
                        plugin.computeVerifier(PASSWORD),
                        plugin.computeProof(USER, PASSWORD),
                        second.salt(),
                        second.nativeHash(),
                        second.sha2Hash()))
                .map(HexFormat.of()::formatHex)
                .noneMatch(HASH.formatText()::contains);
    }
}
