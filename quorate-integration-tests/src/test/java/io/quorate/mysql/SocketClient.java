package io.quorate.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.LoginRequest;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;

/** A blocking client that sends and receives single packets, for what no driver lets a test do. */
public final class SocketClient implements AutoCloseable {
    private static final int READ_TIMEOUT_MILLIS = 120_000;

    private final Socket socket;
    private final InputStream input;

    /** Connects to {@code port} on the loopback interface. */
    public SocketClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        input = new BufferedInputStream(socket.getInputStream());
    }

    /** Connects and logs in. */
    public SocketClient(int port, String user, String password, String database) throws IOException {
        this(port);
        Packet greeting = readPacket();
        LoginRequest request = LoginRequest.create(Greeting.read(greeting), user, password, database);
        PacketWriter out = new PacketWriter();
        request.writeHandshakeResponse(out.setSequenceId(greeting.nextSequenceId()));
        sendBytes(out.drainBytes());
        request.writeProof(out.setSequenceId(readPacket().nextSequenceId()), password);
        sendBytes(out.drainBytes());
        assertThat(readPacket().getType()).isEqualTo(Responses.OK);
    }

    public void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    /** Returns the next packet, or null if the server has closed the connection. */
    public Packet readPacket() throws IOException {
        PayloadReader header = new PayloadReader(input.readNBytes(Packet.HEADER_BYTES));
        return header.hasRemaining()
                ? new Packet(input.readNBytes((int) header.readInteger(3)), header.readByte() + 1)
                : null;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
