package io.quorate.importer;

import io.quorate.testing.MysqlServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** One TCP address whose new connections go to the current target server. Thread-safe. */
final class SourceProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final List<Socket> clients = new ArrayList<>();
    private MysqlServer target;

    SourceProxy(MysqlServer target) throws IOException {
        this.target = target;
        Thread.startVirtualThread(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    synchronized void setTarget(MysqlServer newTarget) {
        target = newTarget;
    }

    synchronized void closeConnections() throws IOException {
        for (Socket client : clients) {
            client.close();
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        closeConnections();
    }

    private void acceptConnections() {
        try {
            while (true) {
                connectToTarget(listener.accept());
            }
        } catch (IOException e) {
            // The listener has been closed.
        }
    }

    private synchronized void connectToTarget(Socket client) throws IOException {
        clients.add(client);
        Socket server = new Socket(InetAddress.getLoopbackAddress(), target.getPort());
        Thread.startVirtualThread(() -> copyBytes(client, server));
        Thread.startVirtualThread(() -> copyBytes(server, client));
    }

    private static void copyBytes(Socket source, Socket destination) {
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            source.getInputStream().transferTo(destination.getOutputStream());
        } catch (IOException e) {
            // One of the sockets has been closed.
        }
    }
}
