package io.quorate.node.archive.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class S3StoreTest {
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
        return ObjectStore.open(
                new ArchiveAccess(
                        location,
                        "",
                        new ArchiveAccess.S3Options(endpoint, "region-1", "the-key-id", "the-secret", null)),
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
