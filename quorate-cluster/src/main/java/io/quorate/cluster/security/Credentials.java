package io.quorate.cluster.security;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.ProcessConfig;
import io.quorate.platform.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The generated identity and secrets of a cluster.
 *
 * @param adminTokens authenticate requests to the admin API of every process, and are the passwords of the SQL account
 *     {@link #INTERNAL_USER}
 * @param adminPassword the initial password of the SQL account {@link #ADMIN_USER}
 */
public record Credentials(Path directory, UUID clusterId, AdminTokens adminTokens, String adminPassword) {
    /** The SQL account that every group starts with. */
    public static final String ADMIN_USER = "admin";
    /** The SQL account of coordinators. It has the admin role and cannot be changed or removed. */
    public static final String INTERNAL_USER = "quorate_internal";

    private static final String CLUSTER_ID_FILE = "cluster-id";

    private static final String ADMIN_PASSWORD_FILE = "admin-password";

    public static Credentials read(ClusterConfig cluster) {
        Path directory = cluster.credentialsDirectory();
        if (!isInitialized(cluster)) {
            throw OperationException.ofFailure(
                    "no credentials in %s; run 'quorate init --cluster %s' once, and then 'quorate credentials export' for each host"
                            .formatted(directory, cluster.file()));
        }
        return new Credentials(
                directory,
                UUID.fromString(readValue(directory.resolve(CLUSTER_ID_FILE))),
                AdminTokens.read(directory),
                readValue(directory.resolve(ADMIN_PASSWORD_FILE)));
    }

    public static boolean isInitialized(ClusterConfig cluster) {
        return !Files.notExists(cluster.credentialsDirectory().resolve(CLUSTER_ID_FILE));
    }

    /** Generates the secrets, certificates and client option file that are missing, and keeps those that exist. */
    public static Credentials initialize(ClusterConfig cluster) {
        Path directory = cluster.credentialsDirectory();
        if (!isInitialized(cluster)) {
            Credentials generated = new Credentials(
                    directory,
                    UUID.randomUUID(),
                    new AdminTokens(directory, List.of(generateSecret())),
                    generateSecret());
            CertificateAuthority.create(generated);
            AtomicFiles.writePrivateFile(directory.resolve(AdminTokens.CURRENT_FILE), generated.adminToken() + "\n");
            AtomicFiles.writePrivateFile(directory.resolve(ADMIN_PASSWORD_FILE), generated.adminPassword + "\n");
            AtomicFiles.writePrivateFile(generated.getDashboardPasswordFile(), generateSecret() + "\n");
            // Written last, because its presence marks the directory as initialized.
            AtomicFiles.writePublicFile(directory.resolve(CLUSTER_ID_FILE), generated.clusterId + "\n");
        }
        Credentials credentials = read(cluster);
        List<ProcessConfig> uncertified = cluster.listProcesses().stream()
                .filter(process -> Files.notExists(credentials.getIdentityFile(process.id())))
                .toList();
        if (!uncertified.isEmpty()) {
            CertificateAuthority.open(credentials).issueCertificates(uncertified);
        }
        if (Files.notExists(credentials.getTrustStoreFile())) {
            CertificateAuthority.writeTrustStore(credentials);
        }
        ClientOptionFile.initialize(cluster, credentials);
        return credentials;
    }

    /** Returns 128 random bits as hexadecimal digits, which need no quoting in option files or URLs. */
    public static String generateSecret() {
        byte[] bytes = new byte[16];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    /** Returns the token to send with a request. */
    public String adminToken() {
        return adminTokens.getCurrentToken();
    }

    /** Returns the files that a host needs to run {@code processes} and commands. They include no other private key. */
    public List<Path> listRequiredFiles(List<ProcessConfig> processes) {
        List<Path> files = new ArrayList<>(List.of(getAuthorityFile()));
        Stream.of(getTrustStoreFile(), directory.resolve(AdminTokens.ACCEPTED_FILE))
                .filter(Files::exists)
                .forEach(files::add);
        Stream.of(AdminTokens.CURRENT_FILE, ADMIN_PASSWORD_FILE, CLUSTER_ID_FILE)
                .map(directory::resolve)
                .forEach(files::add);
        if (processes.stream().anyMatch(CoordinatorConfig.class::isInstance)) {
            files.add(getDashboardPasswordFile());
        }
        processes.forEach(process -> files.add(getIdentityFile(process.id())));
        return files;
    }

    /** Returns the Java key store with the certificates of {@link #getAuthorityFile}. It needs no password. */
    public Path getTrustStoreFile() {
        return directory.resolve("ca.jks");
    }

    /** Returns the PEM file of the trusted authorities' certificates. */
    public Path getAuthorityFile() {
        return directory.resolve("ca.pem");
    }

    /** Returns the file with the password of the dashboard, which grants no other access. */
    public Path getDashboardPasswordFile() {
        return directory.resolve("dashboard-password");
    }

    public String readDashboardPassword() {
        return readValue(getDashboardPasswordFile());
    }

    /** Returns the dashboard's URL and how to sign in, without the password itself. */
    public String describeDashboard(CoordinatorConfig coordinator) {
        return "%s (user %s, password in %s)"
                .formatted(coordinator.getDashboardUrl(), ADMIN_USER, getDashboardPasswordFile());
    }

    /** Returns the PEM file with the certificate and private key of a process; one file, so that rotation is atomic. */
    public Path getIdentityFile(String processId) {
        return directory.resolve("identities", processId + ".pem");
    }

    @Override
    public String toString() {
        return "Credentials[directory=" + directory + ", clusterId=" + clusterId + "]";
    }

    static String readValue(Path file) {
        try {
            String value = TextFiles.readText(file).strip();
            if (value.isEmpty()) {
                throw OperationException.ofFailure(
                        "credentials file " + file + " is empty; copy it again from the host that ran 'quorate init'");
            }
            return value;
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot read credentials", e);
        }
    }
}
