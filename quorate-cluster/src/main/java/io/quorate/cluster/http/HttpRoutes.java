package io.quorate.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.ProcessApi;
import io.quorate.cluster.security.AdminTokens;
import io.quorate.cluster.security.Credentials;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps paths to handlers and authenticates requests. Thread-safe.
 *
 * <p>Each request has its own thread, so handlers may block. They report errors by throwing {@link OperationException}.
 */
public final class HttpRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(HttpRoutes.class);

    /** {@code authorizations} supplies the accepted Authorization headers; a route without any is public. */
    private record Route(
            String method, Supplier<List<String>> authorizations, Function<WebRequest, WebResponse> handler) {}

    private final AdminTokens adminTokens;
    private final PrometheusRegistry registry;
    private final Map<String, Route> routes = new ConcurrentHashMap<>();

    /** Creates the routes that every process has: {@code /health} and {@code /metrics}. */
    public HttpRoutes(Credentials credentials, PrometheusRegistry registry) {
        this.registry = registry;
        adminTokens = credentials.adminTokens();
        addPublicPage("/health", _ -> WebResponse.ofText(200, "ok"));
        addPublicPage("/metrics", _ -> scrapeMetrics(registry));
        addEndpoint(
                ProcessApi.IDENTIFY,
                _ -> new ProcessApi.ProcessIdentity(ProcessHandle.current().pid(), adminTokens.computeFingerprints()));
    }

    /** Adds an operation that needs the admin token. */
    public <Q, R> void addEndpoint(Endpoint<Q, R> endpoint, Function<Q, R> handler) {
        addLongEndpoint(endpoint, (request, _) -> handler.apply(request));
    }

    /** Like {@link #addEndpoint}, for a handler that polls {@link WebRequest#isClientConnected} to end early. */
    public <Q, R> void addLongEndpoint(Endpoint<Q, R> endpoint, BiFunction<Q, BooleanSupplier, R> handler) {
        routes.put(
                endpoint.path(),
                new Route(
                        endpoint.getMethod(),
                        this::listBearerHeaders,
                        request -> WebResponse.ofJson(
                                200,
                                handler.apply(
                                        RequestDecoder.decodeBody(request.body(), endpoint.requestType()),
                                        request.isClientConnected()))));
    }

    /** Adds an operation that needs the admin token and has no result. */
    public <Q> void addAction(Endpoint<Q, Empty> endpoint, Consumer<Q> handler) {
        addEndpoint(endpoint, request -> {
            handler.accept(request);
            return Empty.INSTANCE;
        });
    }

    /** Adds or replaces a GET route that needs no credentials. */
    public void addPublicPage(String path, Function<WebRequest, WebResponse> handler) {
        routes.put(path, new Route("GET", List::of, handler));
    }

    /**
     * Adds a GET route for browsers, which sign in with {@code password}. Endpoints never accept this scheme, so
     * another site cannot use a browser's cached credentials to change anything.
     */
    public void addProtectedPage(String path, String password, Function<WebRequest, WebResponse> handler) {
        String basic = Base64.getEncoder().encodeToString((Credentials.ADMIN_USER + ":" + password).getBytes(UTF_8));
        routes.put(
                path,
                new Route(
                        "GET",
                        () -> Stream.concat(listBearerHeaders().stream(), Stream.of("Basic " + basic))
                                .toList(),
                        handler));
    }

    public PrometheusRegistry getRegistry() {
        return registry;
    }

    /** Handles {@code request}; {@code confidential} says that it arrived over TLS or from a loopback address. */
    WebResponse handleRequest(WebRequest request, boolean confidential) {
        try {
            return selectRoute(request, confidential).handler().apply(request);
        } catch (OperationException e) {
            return WebResponse.ofError(e.getKind(), e.getMessage());
        } catch (RuntimeException e) {
            LOG.error("request {} failed", request.path(), e);
            return WebResponse.ofError(
                    Kind.FAILED, "request " + request.path() + " failed: " + OperationException.describeCause(e));
        }
    }

    private List<String> listBearerHeaders() {
        return adminTokens.listAcceptedTokens().stream()
                .map(token -> "Bearer " + token)
                .toList();
    }

    private Route selectRoute(WebRequest request, boolean confidential) {
        Route route = routes.get(request.path());
        List<String> authorizations =
                route == null ? listBearerHeaders() : route.authorizations().get();
        if (!authorizations.isEmpty()) {
            authenticateRequest(request, confidential, authorizations);
        }
        if (route == null) {
            throw OperationException.ofInvalidInput("unknown path %s; this release serves the admin API under %s"
                    .formatted(request.path(), Endpoint.PATH_PREFIX));
        }
        // HAProxy's health checks use OPTIONS unless configured otherwise.
        String method =
                request.method().equals("HEAD") || request.method().equals("OPTIONS") ? "GET" : request.method();
        if (!route.method().equals(method)) {
            throw OperationException.ofInvalidInput("%s does not accept method=%s, expected %s"
                    .formatted(request.path(), request.method(), route.method()));
        }
        return route;
    }

    private static void authenticateRequest(WebRequest request, boolean confidential, List<String> authorizations) {
        if (!confidential) {
            throw new OperationException(
                    Kind.UNAUTHENTICATED, "requests from a non-loopback address need TLS; use https");
        }
        byte[] presented = request.authorization().getBytes(UTF_8);
        if (authorizations.stream().noneMatch(expected -> MessageDigest.isEqual(presented, expected.getBytes(UTF_8)))) {
            throw new OperationException(
                    Kind.UNAUTHENTICATED,
                    "missing or wrong credentials: the admin API needs this cluster's admin-token as a bearer token, and the dashboard needs user admin with its dashboard-password");
        }
    }

    private static WebResponse scrapeMetrics(PrometheusRegistry registry) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new WebResponse(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
    }
}
