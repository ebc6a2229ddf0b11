package io.quorate.workload.client;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.network.SSLMode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.quorate.cluster.Address;
import io.quorate.workload.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** One connection of Debezium's binary log client. Text arrives as bytes, and times as milliseconds since 1970. */
public final class BinlogConnection implements AutoCloseable {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);
    /** Held because the level of a logger is lost when that is collected. */
    private static final Logger LIBRARY_LOG = Logger.getLogger(BinaryLogClient.class.getPackageName());

    private final Socket socket = new Socket();
    private final BinaryLogClient client;
    private @Nullable Exception failure;

    BinlogConnection(Address address, SqlAccount account, String gtids) {
        LIBRARY_LOG.setLevel(Level.OFF);
        client = new BinaryLogClient(address.host(), address.port(), account.user(), account.password());
        client.setServerId(ThreadLocalRandom.current().nextLong(1L << 30, 1L << 31));
        client.setGtidSet(gtids);
        client.setKeepAlive(false);
        client.setHeartbeatInterval(HEARTBEAT_INTERVAL.toMillis());
        client.setSocketFactory(() -> socket);
        EventDeserializer deserializer = new EventDeserializer();
        deserializer.setCompatibilityMode(
                EventDeserializer.CompatibilityMode.DATE_AND_TIME_AS_LONG,
                EventDeserializer.CompatibilityMode.CHAR_AND_BINARY_AS_BYTE_ARRAY);
        client.setEventDeserializer(deserializer);
        Path authorityFile = account.certificateAuthorityFile();
        if (authorityFile != null || !address.isLoopback()) {
            client.setSSLMode(SSLMode.VERIFY_CA);
            client.setSslSocketFactory(_ -> createTlsSocket(address, authorityFile));
        }
    }

    /**
     * Passes events to {@code listener} until the connection ends, and returns the cause. An interrupt takes effect at the
     * next event, and an exception of {@code listener} is rethrown.
     */
    public String readEvents(Consumer<Event> listener) {
        client.registerEventListener(event -> {
            try {
                if (Thread.currentThread().isInterrupted()) {
                    throw Tasks.propagateInterrupt();
                }
                listener.accept(event);
            } catch (RuntimeException e) {
                recordFailure(e);
            }
        });
        client.registerLifecycleListener(new BinaryLogClient.AbstractLifecycleListener() {
            @Override
            public void onCommunicationFailure(BinaryLogClient failedClient, Exception cause) {
                recordFailure(new IOException(cause));
            }

            @Override
            public void onEventDeserializationFailure(BinaryLogClient failedClient, Exception cause) {
                recordFailure(new IOException(cause));
            }
        });
        try {
            socket.setSoTimeout((int) SILENCE_TIMEOUT.toMillis());
            client.connect();
        } catch (IOException e) {
            recordFailure(e);
        }
        if (failure instanceof RuntimeException e) {
            throw e;
        }
        return failure == null ? "the server closed the connection" : String.valueOf(failure.getMessage());
    }

    /** Returns the initial set with every transaction whose commit has arrived. */
    public String getCommittedGtids() {
        return client.getGtidSet();
    }

    private SSLSocket createTlsSocket(Address address, @Nullable Path authorityFile) throws SocketException {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
            if (authorityFile != null) {
                builder.trustManager(authorityFile.toFile());
            }
            SSLSocket tlsSocket = (SSLSocket) ((JdkSslContext) builder.build())
                    .context()
                    .getSocketFactory()
                    .createSocket(socket, address.host(), address.port(), true);
            SSLParameters parameters = tlsSocket.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            tlsSocket.setSSLParameters(parameters);
            return tlsSocket;
        } catch (IOException e) {
            throw new SocketException("cannot start TLS with " + address, e);
        }
    }

    private void recordFailure(Exception cause) {
        if (failure == null) {
            failure = cause;
            close();
        }
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
