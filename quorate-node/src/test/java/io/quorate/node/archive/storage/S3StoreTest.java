package io.quorate.node.archive.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3StoreTest {
    private static final String STORE_PASSWORD = "password";

    private final List<String> requestPaths = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private String endpoint;

    /** Every response is a redirect to this server, whose message repeats the request's authorization. */
    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
        server.createContext("/", exchange -> {
            requestPaths.add(exchange.getRequestURI().getPath());
            byte[] body = "<Error><Code>TemporaryRedirect</Code><Message>%s the-secret</Message></Error>"
                    .formatted(exchange.getRequestHeaders().getFirst("Authorization"))
                    .getBytes(UTF_8);
            exchange.getResponseHeaders().add("Location", endpoint + "/redirected");
            exchange.sendResponseHeaders(307, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    private static ObjectStore openStore(String location, String endpoint) {
        return openStore(location, endpoint, null);
    }

    private static ObjectStore openStore(String location, String endpoint, String authorities) {
        return ObjectStore.open(
                new ArchiveAccess(
                        location,
                        "",
                        new ArchiveAccess.S3Options(
                                endpoint, "region-1", "the-key-id", "the-secret", null, authorities)),
                "g1");
    }

    @Test
    void followsNoRedirectAndReportsNoCredential() {
        try (ObjectStore store = openStore("s3://bucket/a/b/", endpoint)) {
            assertThatThrownBy(() -> store.findObject("name"))
                    .hasMessageContainingAll("cannot read s3://bucket/a/b/g1/name", "[redacted]")
                    .hasMessageNotContainingAny("the-key-id", "the-secret")
                    .hasNoCause();
        }
        assertThat(requestPaths).containsOnly("/bucket/a/b/g1/name");
    }

    @Test
    void trustsAnHttpsEndpointOnlyWithItsAuthority(@TempDir Path directory) throws Exception {
        KeyStore identity = generateIdentity(directory.resolve("identity.p12"));
        HttpsServer tlsServer = createTlsServer(identity);
        tlsServer.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 1);
            exchange.getResponseBody().write(7);
            exchange.close();
        });
        tlsServer.start();
        String tlsEndpoint = "https://127.0.0.1:" + tlsServer.getAddress().getPort();
        String authority = formatAuthority(identity);

        try (ObjectStore untrusting = openStore("s3://bucket", tlsEndpoint);
                ObjectStore trusting = openStore("s3://bucket", tlsEndpoint, authority)) {
            assertThat(trusting.findObject("name")).containsExactly(7);
            assertThatThrownBy(() -> untrusting.findObject("name")).hasMessageContaining("PKIX");
        } finally {
            tlsServer.stop(0);
        }
        assertThatThrownBy(() -> openStore("s3://bucket", tlsEndpoint, "")).hasMessageContaining("ca_file");
    }

    @Test
    void abortsAnHttpsUploadThatTheServerStopsReading(@TempDir Path directory) throws Exception {
        KeyStore identity = generateIdentity(directory.resolve("identity.p12"));
        HttpsServer tlsServer = createTlsServer(identity);
        CompletableFuture<Void> testEnd = new CompletableFuture<>();
        tlsServer.createContext("/", _ -> testEnd.join());
        tlsServer.start();
        ArchiveAccess.S3Options options = new ArchiveAccess.S3Options(
                "https://127.0.0.1:" + tlsServer.getAddress().getPort(),
                "region-1",
                "the-key-id",
                "the-secret",
                null,
                formatAuthority(identity));

        try (S3Store store = new S3Store("s3://bucket", "g1", options, Duration.ofSeconds(5))) {
            assertThat(CompletableFuture.runAsync(() -> store.putObject("name", new byte[32 << 20])))
                    .failsWithin(Duration.ofSeconds(60))
                    .withThrowableOfType(ExecutionException.class)
                    .withMessageContaining("cannot write");
        } finally {
            testEnd.complete(null);
            tlsServer.stop(0);
        }
    }

    private static HttpsServer createTlsServer(KeyStore identity) throws Exception {
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(identity, STORE_PASSWORD.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        HttpsServer tlsServer = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        tlsServer.setHttpsConfigurator(new HttpsConfigurator(context));
        return tlsServer;
    }

    private static String formatAuthority(KeyStore identity) throws Exception {
        return "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
                .formatted(Base64.getMimeEncoder()
                        .encodeToString(identity.getCertificate("server").getEncoded()));
    }

    private static KeyStore generateIdentity(Path file) throws Exception {
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
        command.addAll(
                List.of("-genkeypair -alias server -keyalg EC -dname CN=server -ext san=ip:127.0.0.1".split(" ", -1)));
        command.addAll(List.of("-storepass", STORE_PASSWORD, "-keystore", file.toString()));
        Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<String> output = keytool.inputReader().readAllLines();
        assertThat(keytool.waitFor()).as("%s", output).isZero();
        return KeyStore.getInstance(file.toFile(), STORE_PASSWORD.toCharArray());
    }

    @Test
    void refusesInvalidLocationsAndEndpoints() {
        for (String location :
                List.of("s3://", "s3://UPPER/x", "s3://bucket//x", "s3://bucket/../x", "s3://arn:aws:s3/x")) {
            assertThatThrownBy(() -> openStore(location, endpoint)).hasMessageContaining("invalid archive location");
        }
        for (String invalid :
                List.of("", "127.0.0.1", endpoint.replace("//", "//user:the-secret@"), endpoint + "?the-secret")) {
            assertThatThrownBy(() -> openStore("s3://bucket", invalid))
                    .hasMessageContaining("invalid S3 endpoint")
                    .hasMessageNotContaining("the-secret");
        }
        assertThat(requestPaths).isEmpty();
    }
}
