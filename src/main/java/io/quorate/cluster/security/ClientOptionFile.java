package io.quorate.cluster.security;

import io.quorate.cluster.Address;
import io.quorate.cluster.AtomicFiles;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.GroupConfig;
import java.nio.file.Files;
import java.nio.file.Path;

/** The MySQL option file {@code client.cnf} beside the cluster file. */
public final class ClientOptionFile {
    private ClientOptionFile() {}

    public static Path getPath(ClusterConfig cluster) {
        return cluster.file().resolveSibling("client.cnf");
    }

    /** Returns the user name with which a router connects the admin account to the first group. */
    public static String getRouterUser(ClusterConfig cluster) {
        return Credentials.ADMIN_USER
                + (cluster.groups().size() > 1
                        ? "@" + cluster.groups().getFirst().name()
                        : "");
    }

    /** Points the file at the first router's write address, or at the first node if there is no router. */
    public static void write(ClusterConfig cluster, Credentials credentials) {
        GroupConfig group = cluster.groups().getFirst();
        boolean hasRouter = !cluster.routers().isEmpty();
        Address address = hasRouter
                ? cluster.routers().getFirst().writeAddress()
                : group.nodes().getFirst().sqlAddress();
        String user = hasRouter ? getRouterUser(cluster) : Credentials.ADMIN_USER;
        AtomicFiles.writePrivateFile(
                getPath(cluster),
                """
                [client]
                user=%s
                password=%s
                host=%s
                port=%s
                """.formatted(user, credentials.adminPassword(), address.host(), address.port())
                        + (address.isLoopback() ? "" : formatTlsOptions(credentials)));
    }

    /** Makes both the MySQL and the MariaDB client verify the server's certificate. */
    private static String formatTlsOptions(Credentials credentials) {
        return """
                ssl-ca="%s"

                [client-mariadb]
                ssl-verify-server-cert
                """.formatted(
                credentials.getAuthorityFile().toString().replace("\\", "\\\\").replace("\"", "\\\""));
    }

    static void writeIfMissing(ClusterConfig cluster, Credentials credentials) {
        if (Files.notExists(getPath(cluster))) {
            write(cluster, credentials);
        }
    }
}
