package io.quorate.cli;

import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.NodeMemory;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortReservation;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.Node;
import io.quorate.node.NodeOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs a temporary two-node group and a few commands in one JVM. {@code bin/quorate} records the loaded classes in a
 * class-data archive, which later processes map instead of parsing and verifying them (journal/process-start.md).
 */
public final class ClassArchiveTraining {
    private static final List<String> STATEMENTS = List.of(
            "CREATE DATABASE training",
            "USE training",
            "CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, amount DECIMAL(8,2), name VARCHAR(8) UNIQUE, time DATETIME)",
            "INSERT INTO t VALUES (NULL, 1, 'a', NOW()), (NULL, 2, 'b', NULL)",
            "UPDATE t SET amount = amount + 1 WHERE id = 1",
            "SELECT * FROM t WHERE name >= 'a' ORDER BY name LIMIT 5",
            "DELETE FROM t WHERE id = 2",
            "ALTER TABLE t MODIFY amount DECIMAL(12,4), ADD KEY (time), ALGORITHM=COPY");

    private ClassArchiveTraining() {}

    public static void main(String[] arguments) throws IOException, SQLException {
        Path directory = Files.createTempDirectory("quorate-training-");
        try (PortReservation ports = PortReservation.reservePorts(1)) {
            ClusterConfig generated =
                    new LocalTopology(1, 0, 0, MemoryProfile.SMALL, ports.getLayout()).createConfig(directory);
            List<NodeConfig> nodes = generated.listNodes().subList(0, 2);
            ClusterFile.write(generated.withGroups(
                    List.of(new GroupConfig(nodes.getFirst().group(), nodes))));
            LocalCluster cluster = LocalCluster.open(directory, LaunchOptions.forTemporaryCluster());
            try (Node _ = startNode(cluster, nodes.getFirst());
                    Node _ = startNode(cluster, nodes.getLast())) {
                runCommand(cluster, "group create all");
                GroupConfig group = cluster.getConfig().groups().getFirst();
                executeStatements(
                        cluster.getClient()
                                .readGroup(group)
                                .findPrimary()
                                .orElseThrow()
                                .sqlAddress(),
                        cluster.getCredentials());
                List.of("status", "events --format=json", "migration list")
                        .forEach(command -> runCommand(cluster, command));
            } finally {
                cluster.destroy();
            }
        }
    }

    private static Node startNode(LocalCluster cluster, NodeConfig node) {
        return Node.start(new NodeOptions(
                node,
                cluster.getConfig(),
                cluster.getCredentials(),
                MemoryProfile.SMALL,
                new NodeMemory(NodeMemory.MIN_BUDGET_BYTES),
                null,
                false));
    }

    private static void runCommand(LocalCluster cluster, String command) {
        String[] arguments = Stream.concat(
                        Stream.of(command.split(" ")),
                        Stream.of("--cluster=" + cluster.getConfig().file()))
                .toArray(String[]::new);
        if (Main.createCommandLine(arguments).execute(arguments) != 0) {
            throw OperationException.ofFailure("training command '" + command + "' failed");
        }
    }

    private static void executeStatements(Address address, Credentials credentials) throws SQLException {
        String url = "jdbc:mariadb://" + address + "/?useServerPrepStmts=true";
        try (Connection connection =
                DriverManager.getConnection(url, Credentials.ADMIN_USER, credentials.adminPassword())) {
            for (String sql : STATEMENTS) {
                try (PreparedStatement statement = connection.prepareStatement(sql)) {
                    statement.execute();
                }
            }
        }
    }
}
