package io.quorate.sql.metadata;

import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.BinaryLog;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.RowSet;
import io.quorate.sql.api.StatementContext;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers SHOW BINARY LOG STATUS and SHOW BINARY LOGS. */
record BinlogStatements(StatementContext context) {
    private static final ColumnType TEXT_TYPE = ColumnType.ofVarchar(1024, Collation.DEFAULT);

    RowSet showStatus() {
        BinaryLog.Contents log = getContents();
        long index = context.getBinlogIndex();
        BinaryLog.Position position = log.findPosition(index);
        return new RowSet(
                List.of(
                        ResultColumn.of("File", TEXT_TYPE),
                        ResultColumn.of("Position", ColumnType.BIGINT_UNSIGNED),
                        ResultColumn.of("Binlog_Do_DB", TEXT_TYPE),
                        ResultColumn.of("Binlog_Ignore_DB", TEXT_TYPE),
                        ResultColumn.of("Executed_Gtid_Set", TEXT_TYPE)),
                Collections.singletonList(new Object[] {
                    Text.of(position.fileName()),
                    position.offset(),
                    Text.EMPTY,
                    Text.EMPTY,
                    Text.of(log.listExecutedGtids(index).toString())
                }));
    }

    RowSet showFiles() {
        return new RowSet(
                List.of(
                        ResultColumn.of("Log_name", TEXT_TYPE),
                        ResultColumn.of("File_size", ColumnType.BIGINT_UNSIGNED),
                        ResultColumn.of("Encrypted", TEXT_TYPE)),
                getContents().listFiles().stream()
                        .<@Nullable Object[]>map(
                                end -> new Object[] {Text.of(end.fileName()), end.offset(), Text.of("No")})
                        .toList());
    }

    private BinaryLog.Contents getContents() {
        BinaryLog.checkAccess(context.getOptions().role());
        return context.getBinaryLog().findContents().orElseThrow(BinaryLog::createMissingError);
    }
}
