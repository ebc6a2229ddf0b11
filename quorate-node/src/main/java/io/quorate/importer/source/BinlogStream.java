package io.quorate.importer.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.network.SSLMode;
import com.github.shyiko.mysql.binlog.network.ServerException;
import com.github.shyiko.mysql.binlog.network.protocol.command.QueryCommand;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.quorate.cluster.admin.importer.SourceOptions;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * One connection that reads the binary log. The library would skip an event that it or a listener fails on, so the
 * first failure closes the socket, and no later event is decoded.
 */
public final class BinlogStream implements AutoCloseable {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);
    private static final long MAX_EVENT_BYTES = 4 * SourceTable.MAX_ROW_BYTES;
    private static final int BINLOG_READ_ERROR = 1236;
    /** Held because the level of a logger is lost when that is collected. */
    private static final Logger LIBRARY_LOG = Logger.getLogger(BinaryLogClient.class.getPackageName());

    private final SourceOptions source;
    private final Socket socket = new MeteredSocket();
    private @Nullable Exception failure;
    private long bytesSinceEvent;
    private volatile boolean isIdle;

    /** Ends the stream before the library assembles an event that could exhaust the heap. */
    private final class MeteredSocket extends Socket {
        @Override
        public InputStream getInputStream() throws IOException {
            return new FilterInputStream(super.getInputStream()) {
                @Override
                public int read(byte[] buffer, int offset, int length) throws IOException {
                    checkEventSize(bytesSinceEvent);
                    int count = super.read(buffer, offset, length);
                    bytesSinceEvent += count;
                    isIdle = false;
                    return count;
                }
            };
        }
    }

    public BinlogStream(SourceOptions source) {
        source.checkVerification();
        this.source = source;
        LIBRARY_LOG.setLevel(Level.OFF);
    }

    static void checkEventSize(long eventBytes) {
        if (eventBytes > MAX_EVENT_BYTES) {
            throw new ImportException("an event in the binary log is too large: limit=" + MAX_EVENT_BYTES + " bytes"
                    + SourceTable.LIMIT_ADVICE);
        }
    }

    /** Passes every transaction that is not in {@code gtids} to {@code decoder}. It ends only by an exception. */
    public void readEvents(String gtids, BinlogDecoder decoder) {
        BinaryLogClient client = createClient(gtids);
        client.registerEventListener(event -> {
            bytesSinceEvent = 0;
            isIdle = event.getHeader().getEventType() == EventType.HEARTBEAT;
            try {
                if (failure == null) {
                    decoder.decodeEvent(event);
                }
            } catch (RuntimeException e) {
                recordFailure(e);
            }
        });
        client.registerLifecycleListener(new BinaryLogClient.AbstractLifecycleListener() {
            @Override
            public void onCommunicationFailure(BinaryLogClient failedClient, Exception cause) {
                recordFailure(cause);
            }

            @Override
            public void onEventDeserializationFailure(BinaryLogClient failedClient, Exception cause) {
                recordFailure(cause);
            }
        });
        try {
            socket.setSoTimeout((int) SILENCE_TIMEOUT.toMillis());
            client.connect();
        } catch (IOException e) {
            recordFailure(e);
        }
        throw switch (failure) {
            case null ->
                new SourceUnavailableException(source, new EOFException("the binary log connection was closed"));
            case RuntimeException e -> e;
            case SSLException e when e.getCause() instanceof ImportException cause -> cause;
            case ServerException e
            when e.getErrorCode() == BINLOG_READ_ERROR ->
                new ImportException("the source cannot send its binary log: " + e.getMessage(), e);
            case Exception e -> new SourceUnavailableException(source, e);
        };
    }

    /** Returns whether the last bytes were a heartbeat, which the source sends when it has no event. Thread-safe. */
    public boolean isIdle() {
        return isIdle;
    }

    private BinaryLogClient createClient(String gtids) {
        BinaryLogClient client =
                new BinaryLogClient(
                        source.address().host(), source.address().port(), source.user(), source.password()) {
                    /** The library announces no checksum support while the source writes none, although older files may have them. */
                    @Override
                    protected void setupConnection() throws IOException {
                        channel.write(new QueryCommand("SET @master_binlog_checksum = 'NONE'"));
                        checkError(channel.read());
                        super.setupConnection();
                    }
                };
        // The source closes an earlier connection with the same id, which could be that of a replica.
        client.setServerId(ThreadLocalRandom.current().nextLong(1L << 30, 1L << 31));
        client.setGtidSet(gtids);
        client.setKeepAlive(false);
        client.setConnectTimeout(SourceConnection.CONNECT_TIMEOUT.toMillis());
        client.setHeartbeatInterval(HEARTBEAT_INTERVAL.toMillis());
        client.setNetWriteTimeout(SourceConnection.WRITE_TIMEOUT.toSeconds());
        client.setEventDeserializer(BinlogDecoder.createDeserializer());
        client.setSocketFactory(() -> socket);
        String authorities = source.authorities();
        if (authorities != null) {
            client.setSSLMode(SSLMode.VERIFY_CA);
            client.setSslSocketFactory(_ -> createTlsSocket(authorities));
        }
        return client;
    }

    private SSLSocket createTlsSocket(String authorities) throws SocketException {
        try {
            JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(new ByteArrayInputStream(authorities.getBytes(UTF_8)))
                    .build();
            SSLSocket tlsSocket = (SSLSocket) context.context()
                    .getSocketFactory()
                    .createSocket(
                            socket, source.address().host(), source.address().port(), true);
            SSLParameters parameters = tlsSocket.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm(source.verifyIdentity() ? "HTTPS" : null);
            tlsSocket.setSSLParameters(parameters);
            return tlsSocket;
        } catch (IOException e) {
            throw new SocketException("cannot start TLS", e);
        }
    }

    private void recordFailure(Exception cause) {
        if (failure == null) {
            failure = cause;
            close();
        }
    }

    /** Ends {@link #readEvents}. Thread-safe. */
    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
