package io.quorate.clients;

import io.quorate.cluster.Address;
import io.quorate.cluster.security.ClientOptionFile;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** The two ways in which a client reaches the primary of group g1. */
enum ClientTarget {
    DIRECT,
    ROUTER;

    static final String DATABASE = "shop";

    Address getAddress(ClusterFixture cluster) {
        return this == ROUTER
                ? cluster.getConfig().getRouter(null).writeAddress()
                : cluster.getConfig().getNode(cluster.waitForPrimary("g1")).sqlAddress();
    }

    /** Writes a MySQL option file for the admin account to {@code directory}. */
    Path writeOptionFile(ClusterFixture cluster, Path directory) throws IOException {
        String options = Files.readString(ClientOptionFile.getPath(cluster.getConfig()));
        return Files.writeString(
                directory.resolve(name() + ".cnf"),
                options.replaceAll("port=\\d+", "port=" + getAddress(cluster).port()));
    }

    /** Connects with MariaDB Connector/J and the URL parameters {@code options}. */
    Connection connectAsAdmin(ClusterFixture cluster, String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mariadb://%s/%s?%s".formatted(getAddress(cluster), DATABASE, options),
                Credentials.ADMIN_USER,
                cluster.getCluster().getCredentials().adminPassword());
    }

    static void resetDatabase(ClusterFixture cluster) throws SQLException {
        cluster.executeSql("g1", "DROP DATABASE IF EXISTS " + DATABASE, "CREATE DATABASE " + DATABASE);
    }
}
