package io.quorate.store.payload;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.catalog.CatalogChange.AlterDatabase;
import io.quorate.store.catalog.CatalogChange.CreateDatabase;
import io.quorate.store.catalog.CatalogChange.CreateTable;
import io.quorate.store.catalog.CatalogChange.DropDatabase;
import io.quorate.store.catalog.CatalogChange.DropTable;
import io.quorate.store.catalog.CatalogChange.RenameTable;
import io.quorate.store.catalog.CatalogChange.TruncateTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a DDL statement. Its changes are applied in order, either all or none.
 *
 * @param heldTableIds the tables whose writes the primary holds; the entry is rejected if it affects another table
 */
public record CatalogEntry(
        List<CatalogChange> changes,
        List<Long> heldTableIds,
        @Nullable SessionResult sessionResult) {
    private static final int CREATE_DATABASE = 1;
    private static final int ALTER_DATABASE = 2;
    private static final int DROP_DATABASE = 3;
    private static final int CREATE_TABLE = 4;
    private static final int DROP_TABLE = 5;
    private static final int TRUNCATE_TABLE = 6;
    private static final int RENAME_TABLE = 7;

    public byte[] encode() {
        ByteWriter writer = PayloadKind.CATALOG.startPayload();
        writer.writeList(changes, change -> writeChange(change, writer));
        writer.writeList(heldTableIds, writer::writeVarLong);
        SessionResult.writeOptional(sessionResult, writer);
        return writer.toByteArray();
    }

    public static CatalogEntry decode(ByteReader body) {
        return new CatalogEntry(
                body.readList(() -> readChange(body)),
                body.readList(body::readVarLong),
                SessionResult.readOptional(body));
    }

    private static void writeChange(CatalogChange change, ByteWriter writer) {
        switch (change) {
            case CreateDatabase(DatabaseDefinition database) -> {
                writer.writeByte(CREATE_DATABASE);
                DefinitionCodec.writeDatabase(database, writer);
            }
            case AlterDatabase(DatabaseDefinition database) -> {
                writer.writeByte(ALTER_DATABASE);
                DefinitionCodec.writeDatabase(database, writer);
            }
            case DropDatabase(String name) -> {
                writer.writeByte(DROP_DATABASE);
                writer.writeString(name);
            }
            case CreateTable(TableDefinition table, long autoIncrement) -> {
                writer.writeByte(CREATE_TABLE);
                DefinitionCodec.writeTable(table, writer);
                writer.writeVarLong(autoIncrement);
            }
            case DropTable(long tableId) -> {
                writer.writeByte(DROP_TABLE);
                writer.writeVarLong(tableId);
            }
            case TruncateTable(long tableId) -> {
                writer.writeByte(TRUNCATE_TABLE);
                writer.writeVarLong(tableId);
            }
            case RenameTable(long tableId, String database, String name) -> {
                writer.writeByte(RENAME_TABLE);
                writer.writeVarLong(tableId);
                writer.writeString(database);
                writer.writeString(name);
            }
        }
    }

    private static CatalogChange readChange(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case CREATE_DATABASE -> new CreateDatabase(DefinitionCodec.readDatabase(reader));
            case ALTER_DATABASE -> new AlterDatabase(DefinitionCodec.readDatabase(reader));
            case DROP_DATABASE -> new DropDatabase(reader.readString());
            case CREATE_TABLE -> new CreateTable(DefinitionCodec.readTable(reader), reader.readVarLong());
            case DROP_TABLE -> new DropTable(reader.readVarLong());
            case TRUNCATE_TABLE -> new TruncateTable(reader.readVarLong());
            case RENAME_TABLE -> new RenameTable(reader.readVarLong(), reader.readString(), reader.readString());
            default -> throw new StoreException("unknown catalog change " + tag + "; upgrade this node");
        };
    }
}
