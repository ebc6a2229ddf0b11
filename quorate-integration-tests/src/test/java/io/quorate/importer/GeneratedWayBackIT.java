package io.quorate.importer;

import io.quorate.binlog.SchemaChangeSequence;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlReplica;
import io.quorate.testing.MysqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A former source, whose tables have MySQL's own implicit indexes and row formats, follows a {@link SchemaChangeSequence}. */
class GeneratedWayBackIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    @BeforeAll
    static void prepareSource() throws SQLException {
        SOURCE.loadTimeZone(SchemaChangeSequence.NAMED_ZONE);
        TestImport.createAccount(SOURCE);
    }

    static LongStream listSeeds() {
        return SchemaChangeSequence.listSeeds(101, 3);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void followsGeneratedChanges(long seed) throws Exception {
        SchemaChangeSequence sequence = new SchemaChangeSequence(seed);
        TestImport imported = new TestImport(CLUSTER, sequence.getDatabase());
        MysqlReplica formerSource = new MysqlReplica(SOURCE, CLUSTER);
        try (Connection source = SOURCE.openConnection()) {
            sequence.createTables(source);
        }
        imported.startImport(SOURCE, "--wait").assertExitCode(0);
        imported.completeImport(SOURCE, "--wait").assertExitCode(0);

        try (Connection group = CLUSTER.connectToPrimary("g1")) {
            formerSource.startAfterGtids(
                    CLUSTER.getConfig().getNode(CLUSTER.waitForPrimary("g1")).sqlAddress(),
                    imported.readStatus().get("completion_gtids").asString());
            sequence.runChanges(group, _ -> formerSource.assertSameDatabase(sequence.getDatabase()));
        } finally {
            formerSource.stopAndDropDatabases(sequence.getDatabase());
        }
    }
}
