package io.quorate.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.quorate.cluster.Address;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.importer.source.BinlogDecoder;
import io.quorate.importer.source.BinlogStream;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceInspector;
import io.quorate.importer.source.SourceSchema;
import io.quorate.importer.source.SourceTable;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import java.nio.file.Files;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The binary log and a SELECT must give the same value of every type. */
class SourceValuesIT {
    @RegisterExtension
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1);

    @Test
    void decodesSameValuesFromBinaryLogAndResultSet() throws Exception {
        TestImport.createAccount(SOURCE);
        try (Connection connection = SOURCE.openConnection()) {
            SourceDatabase.createTables(connection);
        }
        SourceOptions options = new SourceOptions(
                Address.ofLoopback(SOURCE.getPort()),
                "importer",
                TestImport.PASSWORD,
                Files.readString(SOURCE.getAuthorityFile()),
                false);
        List<Object[]> selectedRows = new ArrayList<>();
        List<Object[]> deletedRows = new ArrayList<>();
        try (SourceConnection connection = new SourceConnection(options, ClusterFixture.TIMEOUT);
                BinlogStream stream = new BinlogStream(options)) {
            SourceSchema schema = new SourceInspector(connection, "shop").readSchema(false);
            SourceTable allTypes = schema.parseTables().getFirst();
            connection.readRows(allTypes, "ORDER BY c0", selectedRows::add);
            TestImport.executeOn(SOURCE, "DELETE FROM shop.all_types ORDER BY c0");
            BinlogDecoder decoder = new BinlogDecoder("shop", List.of(allTypes), transaction -> {
                transaction.changes().forEach(change -> deletedRows.add(change.before()));
                if (transaction.isLastPart()) {
                    throw new CancellationException();
                }
            });
            assertThatThrownBy(() -> stream.readEvents(schema.gtids(), decoder))
                    .isInstanceOf(CancellationException.class);
        }

        assertThat(deletedRows).hasSizeGreaterThan(100).hasSameSizeAs(selectedRows);
        for (int index = 0; index < selectedRows.size(); index++) {
            assertArrayEquals(selectedRows.get(index), deletedRows.get(index));
        }
    }
}
