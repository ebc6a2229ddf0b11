package io.quorate.node.identity;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.EntryHandler;
import io.quorate.store.Store;
import io.quorate.store.payload.PayloadKind;
import org.jspecify.annotations.Nullable;

/**
 * The group's name in the replicated state, from group version 4. It holds for one group id, because a backup can be
 * restored into a group of another name. The apply thread changes it, and any thread may read it.
 */
public final class GroupNameRecord implements EntryHandler {
    private static final String KEY = "group-name";
    private static final int FORMAT_VERSION = 1;

    private record Value(long groupId, String name) {
        static Value decode(ByteReader in) {
            in.checkFormatVersion("group name", FORMAT_VERSION);
            return new Value(in.readLong(), in.readString());
        }

        byte[] appendTo(ByteWriter out) {
            out.writeByte(FORMAT_VERSION);
            out.writeLong(groupId);
            out.writeString(name);
            return out.toByteArray();
        }
    }

    private final Store store;
    private volatile @Nullable Value value;

    private GroupNameRecord(Store store) {
        this.store = store;
    }

    /** Loads the name and registers its entry handler. Call it before the store applies any entry. */
    public static GroupNameRecord open(Store store) {
        GroupNameRecord record = new GroupNameRecord(store);
        store.getApplier().registerHandler(PayloadKind.GROUP_NAME, record);
        return record;
    }

    static byte[] encodeEntry(long groupId, String name) {
        return new Value(groupId, name).appendTo(PayloadKind.GROUP_NAME.startPayload());
    }

    @Nullable
    String findName(long groupId) {
        Value current = value;
        return current != null && current.groupId() == groupId ? current.name() : null;
    }

    @Override
    public void loadState() {
        byte[] stored = store.readMetadata(KEY);
        value = stored == null ? null : Value.decode(new ByteReader(stored));
    }

    @Override
    public ApplyResult applyEntry(long index, ByteReader body, Batch batch) {
        Value applied = Value.decode(body);
        batch.putMetadata(KEY, applied.appendTo(new ByteWriter()));
        value = applied;
        return ApplyResult.APPLIED;
    }
}
