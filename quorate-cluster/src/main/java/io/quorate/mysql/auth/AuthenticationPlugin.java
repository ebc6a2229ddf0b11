package io.quorate.mysql.auth;

/** The authentication methods that a client may choose. Each ends in a {@link PasswordProof}; see {@link PasswordExchange}. */
public enum AuthenticationPlugin {
    NATIVE_PASSWORD("mysql_native_password"),
    CACHING_SHA2_PASSWORD("caching_sha2_password");

    private final String protocolName;

    AuthenticationPlugin(String protocolName) {
        this.protocolName = protocolName;
    }

    public String getProtocolName() {
        return protocolName;
    }
}
