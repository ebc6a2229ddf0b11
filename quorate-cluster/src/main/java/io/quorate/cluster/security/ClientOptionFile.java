package io.quorate.cluster.security;

import io.quorate.base.AtomicFiles;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.GroupConfig;
import java.nio.file.Files;
import java.nio.file.Path;

/** The MySQL option file {@code client.cnf} beside the cluster file. */
public final class ClientOptionFile {
    private static final String CLIENT_SECTION = "[client]\n";

    /** MySQL's client verifies the server whenever it has an authority, and refuses this option. */
    private static final String MARIADB_OPTIONS = "[client-mariadb]\nssl-verify-server-cert=1\n";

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
                        + formatAuthorityOption(credentials)
                        + MARIADB_OPTIONS);
    }

    private static String formatAuthorityOption(Credentials credentials) {
        return "ssl-ca=\"%s\"\n"
                .formatted(credentials
                        .getAuthorityFile()
                        .toString()
                        .replace("\\", "\\\\")
                        .replace("\"", "\\\""));
    }

    /** Writes the file if it is missing, and adds the verification of the server to one without any TLS option. */
    static void initialize(ClusterConfig cluster, Credentials credentials) {
        Path file = getPath(cluster);
        if (Files.notExists(file)) {
            write(cluster, credentials);
            return;
        }
        String options = Credentials.readValue(file) + "\n";
        if (!options.contains("ssl")) {
            AtomicFiles.writePrivateFile(
                    file,
                    options.replace(CLIENT_SECTION, CLIENT_SECTION + formatAuthorityOption(credentials))
                            + MARIADB_OPTIONS);
        }
    }
}
