package io.quorate.mysql.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.mysql.PacketWriter;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import javax.crypto.Cipher;

/**
 * The server's side of one login, from the authentication switch to the client's proof. Every proof that it returns
 * answers the greeting's nonce, so none is valid on another connection (journal/client-authentication.md).
 *
 * <p>A mysql_native_password client has answered that nonce, and answers its account's challenge next. Any other client
 * goes through the full authentication of caching_sha2_password: it sends its password over TLS, or encrypted with an RSA
 * key and the nonce, and both answers are computed here.
 */
public final class PasswordExchange {
    private static final int AUTHENTICATION_SWITCH = 0xFE;
    private static final int MORE_DATA = 1;
    private static final int FULL_AUTHENTICATION_REQUEST = 4;
    private static final byte[] PUBLIC_KEY_REQUEST = {2};

    /** What the server does next. */
    public sealed interface Step {}

    /** Sends {@code payload}, and passes the client's response to {@link #handleResponse}. */
    public record Prompt(byte[] payload) implements Step {}

    public record Completion(PasswordProof proof) implements Step {}

    /** Generated in the background at its first use, because most processes never need it. */
    private static final class ServerKey {
        static final CompletableFuture<KeyPair> KEY_PAIR =
                CompletableFuture.supplyAsync(ServerKey::generateKeyPair, Thread::startVirtualThread);

        private static KeyPair generateKeyPair() {
            try {
                KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
                generator.initialize(2048);
                return generator.generateKeyPair();
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("the JDK cannot generate an RSA key", e);
            }
        }
    }

    private final LoginRequest request;
    private final byte[] nonce;
    private final byte[] serverCertificate;
    private boolean passwordRequested;

    /** {@code serverCertificate} is empty on a connection without TLS. */
    public PasswordExchange(Greeting greeting, LoginRequest request, byte[] serverCertificate) {
        this.request = request;
        this.serverCertificate = serverCertificate;
        nonce = greeting.nonce();
    }

    public Prompt createSwitchRequest() {
        return new Prompt(new PacketWriter()
                .writeByte(AUTHENTICATION_SWITCH)
                .writeTerminatedString(request.selectPlugin().getProtocolName())
                .writeBytes(usesNativePassword() ? NativePassword.computeChallenge(request.user()) : nonce)
                .writeByte(0)
                .drainBytes());
    }

    public CompletableFuture<Step> handleResponse(byte[] response) {
        if (usesNativePassword()) {
            return CompletableFuture.completedFuture(
                    new Completion(new PasswordProof(nonce, request.nonceResponse(), response, serverCertificate)));
        }
        if (!passwordRequested) {
            passwordRequested = true;
            // A client without a password sends at most a terminator, and expects the verdict.
            return CompletableFuture.completedFuture(
                    response.length <= 1
                            ? provePassword(new byte[0])
                            : new Prompt(new byte[] {MORE_DATA, FULL_AUTHENTICATION_REQUEST}));
        }
        if (serverCertificate.length > 0) {
            return CompletableFuture.completedFuture(provePassword(response));
        }
        return ServerKey.KEY_PAIR.thenApplyAsync(
                keys -> Arrays.equals(response, PUBLIC_KEY_REQUEST)
                        ? encodePublicKey(keys)
                        : provePassword(decryptPassword(keys, response)),
                Thread::startVirtualThread);
    }

    private boolean usesNativePassword() {
        return request.selectPlugin() == AuthenticationPlugin.NATIVE_PASSWORD;
    }

    private Step provePassword(byte[] terminatedPassword) {
        String password = new String(terminatedPassword, 0, Math.max(0, terminatedPassword.length - 1), UTF_8);
        return new Completion(new PasswordProof(
                nonce,
                NativePassword.computeResponse(nonce, password),
                NativePassword.computeProof(request.user(), password),
                new byte[0]));
    }

    private static Step encodePublicKey(KeyPair keys) {
        String pem = "-----BEGIN PUBLIC KEY-----\n%s\n-----END PUBLIC KEY-----\n"
                .formatted(Base64.getMimeEncoder(64, new byte[] {'\n'})
                        .encodeToString(keys.getPublic().getEncoded()));
        return new Prompt(new PacketWriter()
                .writeByte(MORE_DATA)
                .writeBytes(pem.getBytes(UTF_8))
                .drainBytes());
    }

    /** Returns an empty password for an invalid {@code ciphertext}, which is then denied like any wrong one. */
    private byte[] decryptPassword(KeyPair keys, byte[] ciphertext) {
        try {
            Cipher cipher = Cipher.getInstance("RSA/ECB/OAEPWithSHA-1AndMGF1Padding");
            cipher.init(Cipher.DECRYPT_MODE, keys.getPrivate());
            return NativePassword.applyMask(cipher.doFinal(ciphertext), nonce);
        } catch (GeneralSecurityException e) {
            return new byte[0];
        }
    }
}
