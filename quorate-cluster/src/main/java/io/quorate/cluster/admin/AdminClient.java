package io.quorate.cluster.admin;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cluster.Address;
import io.quorate.cluster.LibraryPreloader;
import io.quorate.cluster.security.AdminTokens;
import io.quorate.cluster.security.Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;

/** Calls the admin API of single processes. Thread-safe; calls block, so use virtual threads for many at once. */
public final class AdminClient implements AutoCloseable {
    private static final Duration MAX_INITIALIZATION_TIME = Duration.ofSeconds(5);

    private static final Endpoint<Empty, String> METRICS = new Endpoint<>("/metrics", true, Empty.class, String.class);

    /** The errors of every release, 0.2.0 included, for an endpoint or an enum constant that a later one has added. */
    private static final Pattern UNKNOWN_REQUEST =
            Pattern.compile("^unknown path |^invalid request body: .*not one of the values accepted for Enum");

    private final AdminTokens tokens;
    private final HttpTransport transport;
    private final Deadline initializationDeadline = Deadline.after(MAX_INITIALIZATION_TIME);
    private volatile boolean responseReceived;

    public AdminClient(Credentials credentials) {
        tokens = credentials.adminTokens();
        LibraryPreloader.waitForNetty();
        transport = new HttpTransport(credentials.getAuthorityFile());
    }

    /**
     * Sends one request to the process whose HTTP listener is {@code address}.
     *
     * @throws OperationException with the server's kind; {@code UNREACHABLE} if the request certainly had no effect;
     *     {@code OUTCOME_UNKNOWN} if a command was sent and no reply arrived
     */
    public <Q, R> R call(Address address, Endpoint<Q, R> endpoint, Q request, Duration timeout) {
        return call(address, endpoint, request, new BatchDeadline(timeout));
    }

    <Q, R> R call(Address address, Endpoint<Q, R> endpoint, Q request, BatchDeadline deadline) {
        String token = tokens.getCurrentToken();
        try {
            return sendRequest(address, endpoint, request, deadline);
        } catch (OperationException e) {
            if (e.getKind() == Kind.UNAUTHENTICATED) {
                // A long-running command follows a rotation of the token.
                tokens.reloadTokens();
                if (!token.equals(tokens.getCurrentToken())) {
                    return sendRequest(address, endpoint, request, deadline);
                }
            }
            throw e;
        }
    }

    private <Q, R> R sendRequest(Address address, Endpoint<Q, R> endpoint, Q request, BatchDeadline deadline) {
        FullHttpRequest httpRequest = encodeRequest(address, endpoint, request);

        Kind failureKind = Kind.UNREACHABLE;
        try {
            // A command uses a new connection, because a failure on a reused one would leave its outcome unknown.
            var channel = endpoint.readOnly()
                    ? transport.acquireChannel(address, deadline)
                    : transport.openChannel(address, deadline);
            if (!endpoint.readOnly()) {
                failureKind = Kind.OUTCOME_UNKNOWN;
            }
            HttpTransport.Response response = transport.sendRequest(address, channel, httpRequest, deadline);
            responseReceived = true;
            return decodeResponse(address, endpoint, response);
        } catch (IOException e) {
            String outcome = failureKind == Kind.UNREACHABLE ? "failed" : "has an unknown outcome";
            throw new OperationException(
                    failureKind,
                    "request %s to %s %s: %s".formatted(endpoint.path(), address, outcome, e.getMessage()),
                    e);
        }
    }

    /**
     * Returns whether this client is new and has had no response. On a busy host, loading the HTTP and TLS code for the
     * first request takes seconds, so a missing response does not yet show that a server is unreachable.
     */
    boolean isInitializing() {
        return !responseReceived && !initializationDeadline.isExpired();
    }

    /** Returns the metrics of the process at {@code address} in Prometheus's text format. */
    public String scrapeMetrics(Address address, Duration timeout) {
        return call(address, METRICS, Empty.INSTANCE, timeout);
    }

    /** Returns the status of the node at {@code address}, or nothing if it does not answer within {@code timeout}. */
    public Optional<NodeStatus> findStatus(Address address, Duration timeout) {
        try {
            return Optional.of(call(address, NodeApi.STATUS, Empty.INSTANCE, timeout));
        } catch (OperationException e) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        transport.close();
    }

    private <Q> FullHttpRequest encodeRequest(Address address, Endpoint<Q, ?> endpoint, Q request) {
        HttpMethod method = HttpMethod.valueOf(endpoint.getMethod());
        byte[] body = method.equals(HttpMethod.GET) ? new byte[0] : Json.MAPPER.writeValueAsBytes(request);
        FullHttpRequest httpRequest =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, endpoint.path(), Unpooled.wrappedBuffer(body));
        httpRequest
                .headers()
                .set(HttpHeaderNames.HOST, address.toString())
                .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + tokens.getCurrentToken())
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return httpRequest;
    }

    private static String describeError(Address address, ErrorResponse error) {
        return error.kind() == Kind.INVALID
                        && UNKNOWN_REQUEST.matcher(error.error()).find()
                ? "the process at %s runs an earlier release, which does not support this request; upgrade it (%s)"
                        .formatted(address, error.error())
                : error.error();
    }

    private static <R> R decodeResponse(Address address, Endpoint<?, R> endpoint, HttpTransport.Response response) {
        try {
            if (response.status() == 200) {
                return endpoint.equals(METRICS)
                        ? endpoint.responseType().cast(new String(response.body(), StandardCharsets.UTF_8))
                        : Json.MAPPER.readValue(response.body(), endpoint.responseType());
            }
            ErrorResponse error = Json.MAPPER.readValue(response.body(), ErrorResponse.class);
            throw new OperationException(error.kind(), describeError(address, error));
        } catch (JacksonException e) {
            throw OperationException.ofFailure(
                    "cannot decode the reply to %s from %s, status=%d"
                            .formatted(endpoint.path(), address, response.status()),
                    e);
        }
    }
}
