package io.quorate.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContext;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    @TempDir
    Path directory;

    private ClusterConfig createConfig(int groupCount) {
        return new LocalTopology(groupCount, 1, 0, MemoryProfile.SMALL, PortLayout.fromBasePort(14_000))
                .createConfig(directory);
    }

    @Test
    void keepsSecretsAndCertificatesWhenGroupIsAdded() throws IOException {
        Credentials first = Credentials.initialize(createConfig(1));
        String identity = Files.readString(first.getIdentityFile("g1-n1"));

        assertThat(Credentials.initialize(createConfig(2)))
                .usingRecursiveComparison()
                .isEqualTo(first);
        assertThat(first.getIdentityFile("g1-n1")).hasContent(identity);
        assertThat(first.getIdentityFile("g2-n5")).exists();
    }

    @Test
    void keepsSecretsFromOtherUsersAndFromLogs() throws IOException {
        Credentials credentials = Credentials.initialize(createConfig(1));

        try (Stream<Path> paths = Files.walk(directory)) {
            List<Path> secretFiles = paths.filter(Files::isRegularFile)
                    .filter(file ->
                            !file.endsWith("ca.pem") && !file.endsWith("ca.jks") && !file.endsWith("cluster-id"))
                    .toList();
            assertThat(secretFiles)
                    .contains(directory.resolve("client.cnf"))
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .isEqualTo("rw-------"));
        }
        assertThat(credentials.toString()).doesNotContain(credentials.adminToken(), credentials.adminPassword());
    }

    @Test
    void keepsContextWhenNewIdentityIsTruncatedOrFromAnotherCluster(@TempDir Path otherDirectory) throws IOException {
        Credentials credentials = Credentials.initialize(createConfig(1));
        Path identityFile = credentials.getIdentityFile("g1-n1");
        directory = otherDirectory;
        String foreignIdentity =
                Files.readString(Credentials.initialize(createConfig(1)).getIdentityFile("g1-n1"));
        String identity = Files.readString(identityFile);

        try (TlsContexts tls = TlsContexts.open(credentials, "g1-n1")) {
            SslContext original = tls.getServerContext();
            for (String content : List.of("", identity.substring(0, identity.length() - 60), foreignIdentity)) {
                Files.writeString(identityFile, content);
                tls.reloadIfChanged();
                assertThat(tls.getServerContext()).isSameAs(original);
            }
        }
    }

    @Test
    void keepsContextWhenNewIdentityHasAnotherProcessKeyOrHost() throws IOException {
        ClusterConfig config = createConfig(1);
        Credentials credentials = Credentials.initialize(config);
        RouterConfig router = config.routers().getFirst();
        Path identityFile = credentials.getIdentityFile(router.id());
        String identity = Files.readString(identityFile);
        String otherIdentity = Files.readString(credentials.getIdentityFile("g1-n2"));
        String keyHeader = "-----BEGIN PRIVATE KEY";
        String otherKey = identity.substring(0, identity.indexOf(keyHeader))
                + otherIdentity.substring(otherIdentity.indexOf(keyHeader));
        CertificateAuthority authority = CertificateAuthority.open(credentials);

        try (TlsContexts tls = TlsContexts.open(credentials, router)) {
            SslContext original = tls.getServerContext();
            Address elsewhere = new Address("db9", 1);
            authority.issueCertificates(List.of(new RouterConfig(router.id(), null, elsewhere, elsewhere, elsewhere)));
            for (String content : List.of(Files.readString(identityFile), otherIdentity, otherKey)) {
                Files.writeString(identityFile, content);
                tls.reloadIfChanged();
                assertThat(tls.getServerContext()).isSameAs(original);
            }
            authority.issueCertificates(List.of(router));
            tls.reloadIfChanged();
            assertThat(tls.getServerContext()).isNotSameAs(original);
        }
        Files.writeString(identityFile, otherIdentity);
        assertThatThrownBy(() -> TlsContexts.open(credentials, router))
                .hasMessageContaining("expected CN=" + router.id());
    }

    @Test
    void addsServerVerificationToOptionFileWithoutTlsOptions() throws IOException {
        Path file = Files.writeString(directory.resolve("client.cnf"), "[client]\nuser=admin\npassword=chosen\n");
        Credentials credentials = Credentials.initialize(createConfig(1));
        Credentials.initialize(createConfig(1));

        assertThat(Files.readAllLines(file))
                .containsExactly(
                        "[client]",
                        "ssl-ca=\"" + credentials.getAuthorityFile() + "\"",
                        "user=admin",
                        "password=chosen",
                        "[client-mariadb]",
                        "ssl-verify-server-cert=1");
    }
}
