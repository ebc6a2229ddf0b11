package io.quorate.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** The result of SHOW BINARY LOG STATUS. */
public record BinlogPosition(String fileName, long offset, String gtids) {
    public static BinlogPosition read(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet status = statement.executeQuery("SHOW BINARY LOG STATUS")) {
            assertThat(status.next()).isTrue();
            return new BinlogPosition(
                    status.getString("File"), status.getLong("Position"), status.getString("Executed_Gtid_Set"));
        }
    }
}
