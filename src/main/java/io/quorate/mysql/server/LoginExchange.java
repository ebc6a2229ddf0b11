package io.quorate.mysql.server;

import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.auth.AuthenticationPlugin;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.LoginRequest;
import io.quorate.mysql.auth.PasswordProof;

/** The server's state in one handshake or COM_CHANGE_USER: agrees on a plugin and collects the client's proof. */
final class LoginExchange {
    private static final int AUTHENTICATION_SWITCH = 0xFE;
    private static final byte[] FAST_AUTHENTICATION_SUCCESS = {1, 3};

    private final LoginRequest request;
    private final AuthenticationPlugin plugin;
    private final byte[] nonce;

    LoginExchange(LoginRequest request, byte[] nonce) {
        this.request = request;
        this.nonce = nonce;
        plugin = AuthenticationPlugin.findByName(request.pluginName())
                .orElse(AuthenticationPlugin.CACHING_SHA2_PASSWORD);
    }

    LoginRequest getRequest() {
        return request;
    }

    /** Returns whether the request answers the greeting. Clients use its nonce only for the plugin that it names. */
    boolean hasProof() {
        return plugin == AuthenticationPlugin.NATIVE_PASSWORD;
    }

    void writeChallenge(PacketWriter out) {
        out.beginPacket().writeByte(AUTHENTICATION_SWITCH).writeTerminatedString(plugin.getProtocolName());
        out.writeBytes(nonce).writeByte(0).endPacket();
    }

    Login createLogin(int connectionId, String host) {
        return new Login(
                connectionId, request.user(), host, request.database(), request.capabilities(), request.collationId());
    }

    PasswordProof createProof(byte[] response, byte[] serverCertificate) {
        return new PasswordProof(plugin, nonce, response, serverCertificate);
    }

    void writeAcceptance(PacketWriter out, String certificateSignature) {
        if (plugin == AuthenticationPlugin.CACHING_SHA2_PASSWORD) {
            out.beginPacket().writeBytes(FAST_AUTHENTICATION_SUCCESS).endPacket();
        }
        Responses.writeOk(out, Responses.Status.INITIAL, 0, 0, certificateSignature);
    }
}
