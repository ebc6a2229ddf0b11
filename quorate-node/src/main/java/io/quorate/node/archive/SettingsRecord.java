package io.quorate.node.archive;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.cluster.admin.Json;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.EntryHandler;
import io.quorate.store.Store;
import io.quorate.store.payload.PayloadKind;
import org.jspecify.annotations.Nullable;

/** The {@link ArchiveSettings} in the replicated state, from group version 4. The apply thread changes them, and any thread may read them. */
public final class SettingsRecord implements EntryHandler {
    private static final String KEY = "archive-settings";

    private final Store store;
    private volatile @Nullable ArchiveSettings settings;

    private SettingsRecord(Store store) {
        this.store = store;
    }

    /** Loads the settings and registers their entry handler. Call it before the store applies any entry. */
    public static SettingsRecord open(Store store) {
        SettingsRecord record = new SettingsRecord(store);
        store.getApplier().registerHandler(PayloadKind.ARCHIVE, record);
        return record;
    }

    /** Null disables the archive. */
    static byte[] encodeEntry(@Nullable ArchiveSettings settings) {
        ByteWriter writer = PayloadKind.ARCHIVE.startPayload();
        if (settings != null) {
            writer.writeBytes(Json.MAPPER.writeValueAsBytes(settings));
        }
        return writer.toByteArray();
    }

    @Nullable
    ArchiveSettings findSettings() {
        return settings;
    }

    @Override
    public void loadState() {
        byte[] stored = store.readMetadata(KEY);
        settings = stored == null ? null : Json.MAPPER.readValue(stored, ArchiveSettings.class);
    }

    @Override
    public ApplyResult applyEntry(long index, ByteReader body, Batch batch) {
        if (body.hasRemaining()) {
            byte[] record = body.readBytes(body.remaining());
            batch.putMetadata(KEY, record);
            settings = Json.MAPPER.readValue(record, ArchiveSettings.class);
        } else {
            batch.deleteMetadata(KEY);
            settings = null;
        }
        return ApplyResult.APPLIED;
    }
}
