package io.quorate.mysql.auth;

/** Creates the proofs that a login produces. */
public final class TestProofs {
    private TestProofs() {}

    public static PasswordProof createProof(String user, String password) {
        byte[] nonce = Greeting.create(1).nonce();
        return new PasswordProof(
                nonce,
                NativePassword.computeResponse(nonce, password),
                NativePassword.computeProof(user, password),
                new byte[0]);
    }
}
