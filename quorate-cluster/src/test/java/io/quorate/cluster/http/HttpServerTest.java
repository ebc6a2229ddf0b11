package io.quorate.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortReservation;
import io.quorate.cluster.security.CertificateAuthority;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.testing.Polling;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpServerTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Endpoint<Greeting, Greeting> ECHO = Endpoint.ofCommand("echo", Greeting.class, Greeting.class);

    public record Greeting(String text) {}

    private PortReservation ports;
    private ClusterConfig config;
    private Credentials credentials;
    private TlsContexts tls;
    private HttpRoutes routes;
    private HttpServer server;
    private AdminClient client;
    private Address address;

    @BeforeEach
    void startServer(@TempDir Path directory) {
        ports = PortReservation.reservePorts(1);
        config = new LocalTopology(1, 0, 0, MemoryProfile.SMALL, ports.getLayout()).createConfig(directory);
        credentials = Credentials.initialize(config);
        address = config.getNode("g1-n1").httpAddress();
        tls = TlsContexts.open(credentials, "g1-n1");
        routes = new HttpRoutes(credentials, new PrometheusRegistry());
        routes.addEndpoint(ECHO, greeting -> greeting);
        routes.addProtectedPage("/page", credentials.readDashboardPassword(), _ -> WebResponse.ofText(200, "page"));
        server = HttpServer.start(address, tls, routes);
        client = new AdminClient(credentials);
    }

    @AfterEach
    void stopServer() {
        client.close();
        server.close();
        tls.close();
        ports.close();
    }

    @Test
    void exceedsStatusTimeoutOnlyForFirstResponseOfClient() {
        routes.addEndpoint(NodeApi.STATUS, _ -> {
            Deadline.after(TIMEOUT).sleepAtMost(ClusterClient.STATUS_TIMEOUT.multipliedBy(2));
            throw OperationException.ofRefusal("late response");
        });
        GroupConfig group = config.getGroup("g1");

        try (ClusterClient clusterClient = new ClusterClient(credentials)) {
            assertThat(clusterClient.readGroup(group).nodes().getFirst().error())
                    .isEqualTo("late response");
            assertThat(clusterClient.readGroup(group).nodes().getFirst().error())
                    .startsWith("no reply within");
        }
    }

    @Test
    void tellsALongHandlerThatItsClientHasTimedOut() {
        CompletableFuture<Boolean> hasSeenDisconnect = new CompletableFuture<>();
        client.call(address, ECHO, new Greeting("opens the connection"), TIMEOUT);
        routes.addLongEndpoint(ECHO, (greeting, isClientConnected) -> {
            hasSeenDisconnect.complete(
                    Deadline.after(TIMEOUT).waitUntil(() -> !isClientConnected.getAsBoolean(), Duration.ofMillis(5)));
            return greeting;
        });

        assertThatThrownBy(() -> client.call(address, ECHO, new Greeting("waits"), Duration.ofSeconds(2)))
                .isInstanceOf(OperationException.class);

        assertThat(hasSeenDisconnect).succeedsWithin(TIMEOUT).isEqualTo(true);
    }

    @Test
    void asksForAnUpgradeOfAServerThatLacksAnEndpointOrAnEnumConstant() {
        routes.addEndpoint(Endpoint.ofCommand("profile", MemoryProfile.class, Greeting.class), _ -> new Greeting(""));

        for (String name : List.of("profile", "later")) {
            Endpoint<String, Greeting> endpoint = Endpoint.ofCommand(name, String.class, Greeting.class);
            assertThatThrownBy(() -> client.call(address, endpoint, "tiny", TIMEOUT))
                    .hasMessageContainingAll(address.toString(), "runs an earlier release", "upgrade it");
        }
    }

    @Test
    void servesOnlyHealthAndMetricsWithoutCredentials() throws Exception {
        for (String path : List.of("/health", "/metrics")) {
            assertThat(sendRequest("GET", path, "none", "").statusCode()).isEqualTo(200);
        }
        for (String path : List.of("/v1/process", "/page", "/unknown")) {
            assertThat(sendRequest("GET", path, "Bearer wrong", "").statusCode())
                    .isEqualTo(401);
        }
    }

    @Test
    void acceptsDashboardPasswordOnlyForPages() throws Exception {
        String basic = "Basic "
                + Base64.getEncoder().encodeToString(("admin:" + credentials.readDashboardPassword()).getBytes(UTF_8));

        assertThat(sendRequest("GET", "/page", basic, "").statusCode()).isEqualTo(200);
        assertThat(sendRequest("POST", ECHO.path(), basic, "{\"text\": \"a\"}").statusCode())
                .isEqualTo(401);
    }

    @Test
    void refusesValidTokenOnUnencryptedRemoteConnection() {
        WebRequest request = new WebRequest(
                "GET", "/v1/process", Map.of(), "Bearer " + credentials.adminToken(), new byte[0], () -> true);

        assertThat(routes.handleRequest(request, true).status()).isEqualTo(200);
        assertThat(routes.handleRequest(request, false).status()).isEqualTo(401);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST | /v1/echo | {}   | text is missing
            POST | /v1/echo | null | body is missing
            POST | /v1/echo | {    | invalid request body
            GET  | /v1/echo | {}   | expected POST
            POST | /v2/echo | {}   | serves the admin API under /v1/
            """)
    void explainsMalformedRequest(String method, String path, String body, String expectedMessage) throws Exception {
        HttpResponse<String> response = sendRequest(method, path, "Bearer " + credentials.adminToken(), body);

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(expectedMessage);
    }

    @Test
    void distinguishesRefusedUnknownAndUndeliveredCommands() {
        assertThat(client.call(address, ECHO, new Greeting("\u00e9"), TIMEOUT).text())
                .isEqualTo("\u00e9");

        routes.addEndpoint(ECHO, _ -> {
            throw OperationException.ofRefusal("refused");
        });
        assertFailureKind(Kind.REFUSED);

        routes.addEndpoint(ECHO, greeting -> {
            server.close();
            return greeting;
        });
        assertFailureKind(Kind.OUTCOME_UNKNOWN);

        server.close();
        assertFailureKind(Kind.UNREACHABLE);
    }

    @Test
    void rotatesCertificateAndAuthorityWithoutRestart() throws Exception {
        X509Certificate original = fetchServerCertificate();
        CertificateAuthority.create(credentials);
        CertificateAuthority authority = CertificateAuthority.open(credentials);
        assertThatThrownBy(() -> authority.removeOtherAuthorities(config.listProcesses()))
                .hasMessageContaining("certificate rotate");

        authority.issueCertificates(config.listProcesses());
        Polling.waitUntil(
                "the server presents a new certificate",
                () -> !fetchServerCertificate().equals(original));
        authority.removeOtherAuthorities(config.listProcesses());

        assertThat(fetchServerCertificate().getIssuerX500Principal()).isNotEqualTo(original.getIssuerX500Principal());
    }

    private void assertFailureKind(Kind expected) {
        assertThatThrownBy(() -> client.call(address, ECHO, new Greeting("a"), TIMEOUT))
                .isInstanceOfSatisfying(
                        OperationException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(expected));
    }

    private HttpResponse<String> sendRequest(String method, String path, String authorization, String body)
            throws Exception {
        try (HttpClient httpClient = HttpClient.newHttpClient()) {
            return httpClient.send(
                    HttpRequest.newBuilder(URI.create("http://" + address + path))
                            .method(method, HttpRequest.BodyPublishers.ofString(body))
                            .header("Authorization", authorization)
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    /** Connects with the JDK's client, which verifies the chain against ca.pem and the host name. */
    private X509Certificate fetchServerCertificate() throws Exception {
        SSLContext context = ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(credentials.getAuthorityFile().toFile())
                        .build())
                .context();
        try (HttpClient httpClient = HttpClient.newBuilder().sslContext(context).build()) {
            HttpResponse<Void> response = httpClient.send(
                    HttpRequest.newBuilder(URI.create("https://" + address + "/health"))
                            .build(),
                    HttpResponse.BodyHandlers.discarding());
            return (X509Certificate) response.sslSession().orElseThrow().getPeerCertificates()[0];
        }
    }

    @Test
    void sendsNoRequestToLoopbackServerOfAnotherCluster(@TempDir Path otherDirectory) {
        Credentials other = Credentials.initialize(
                new LocalTopology(1, 0, 0, MemoryProfile.SMALL, ports.getLayout()).createConfig(otherDirectory));
        try (AdminClient otherClient = new AdminClient(other)) {
            assertThatThrownBy(() -> otherClient.call(address, ECHO, new Greeting("a"), TIMEOUT))
                    .isInstanceOfSatisfying(
                            OperationException.class,
                            error -> assertThat(error.getKind()).isEqualTo(OperationException.Kind.UNREACHABLE));
        }
    }
}
