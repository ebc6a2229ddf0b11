package io.quorate.node.changes;

import io.quorate.base.ByteReader;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.CatalogTransition.TableLayout;
import io.quorate.store.payload.RowChange;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The row changes of one transaction, which are decoded from its payload on demand. Not thread-safe. */
public final class RowChanges implements Change.Effect {
    /** One layout of a table. */
    public record Table(TableLayout layout, TableDefinition definition) {}

    /** One change, with its images in the layout of {@code table}. */
    public record Row(Table table, byte @Nullable [] before, byte @Nullable [] after) {}

    private final byte[] payload;
    private final int firstOffset;
    private final List<Table> tables;
    private final boolean isSequential;

    /** {@code body} is at the first row change. */
    public RowChanges(ByteReader body, List<Table> tables, boolean isSequential) {
        payload = body.array();
        firstOffset = body.position();
        this.tables = tables;
        this.isSequential = isSequential;
    }

    public List<Table> getTables() {
        return tables;
    }

    /**
     * Returns whether every prefix of the changes satisfies the unique keys, as those of an import do. Otherwise each row
     * has one change, which is the net effect of its transaction.
     */
    public boolean isSequential() {
        return isSequential;
    }

    /** Passes the changes to {@code visitor} in the order of the log, each with its offset for {@link #readRow}. */
    public void visitRows(ObjIntConsumer<Row> visitor) {
        ByteReader reader = createReader(firstOffset);
        while (reader.hasRemaining()) {
            int offset = reader.position();
            visitor.accept(readNextRow(reader), offset);
        }
    }

    public Row readRow(int offset) {
        return readNextRow(createReader(offset));
    }

    public boolean hasSeveralRows() {
        ByteReader reader = createReader(firstOffset);
        if (reader.hasRemaining()) {
            readNextRow(reader);
        }
        return reader.hasRemaining();
    }

    private ByteReader createReader(int offset) {
        return new ByteReader(payload, offset, payload.length - offset);
    }

    private Row readNextRow(ByteReader reader) {
        Table table = tables.get(reader.readVarInt());
        RowChange change = RowChange.read(reader);
        return new Row(table, change.before(), change.after());
    }
}
