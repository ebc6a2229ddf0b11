package io.quorate.migration.shadow;

import org.jspecify.annotations.Nullable;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;

/** Reads each range of a part once it is complete, for its digest and its duplicate keys. */
final class ReadBack implements Pass {
    private final BuildContext context;
    private final Part part;
    private final Keyspace keyspace;

    ReadBack(BuildContext context, Part part) {
        this.context = context;
        this.part = part;
        keyspace = context.keyspaces().getKeyspace(part);
    }

    @Override
    public Task.Kind getKind() {
        return Task.Kind.READ_BACK;
    }

    @Override
    public int getPartNumber() {
        return part.number();
    }

    @Override
    public Frontier getCompletedFrontier() {
        return context.work().getDigestFrontier(part.number());
    }

    @Override
    public Frontier getLimit() {
        if (part.isKept() && !context.work().getScannedFrontier().coversAllKeys()) {
            // Progress and the row limit count only entries of scanned rows.
            return Frontier.NO_KEYS;
        }
        boolean mayHaveCollisions = requiresNoConflicts()
                && (context.capture().getConflictCount() > 0
                        || !context.work()
                                .getDigestFrontier(
                                        context.layout().parts().getLast().number())
                                .coversAllKeys());
        return mayHaveCollisions
                ? Frontier.NO_KEYS
                : context.capture().getState().getDirectFrontier(part.number());
    }

    /** Rows with the same new primary key share entries, so the digests of such a range would not match. */
    @Override
    public boolean requiresNoConflicts() {
        return context.layout().hasKeyOwners() && part.kind() != ShadowLayout.Kind.KEY_OWNERS;
    }

    @Override
    public byte[] findTaskStart(ReadView view, KeyRange remaining) throws IOException {
        return context.findTaskStart(KeyspaceView.of(view, keyspace), remaining, 0);
    }

    @Override
    public PreparedTask prepareTask(PreparedTask.Source source) throws IOException {
        return source.prepareRead(keyspace, findFollowingKey(source));
    }

    /** Two duplicates can lie on either side of a range boundary. */
    private byte @Nullable [] findFollowingKey(PreparedTask.Source source) throws IOException {
        byte[] end = source.task().getRange().end();
        if (end == null || !part.mayHaveDuplicates()) {
            return null;
        }
        try (EntryCursor following = source.getView(keyspace).openCursor(new KeyRange(end, null))) {
            return following.advance() ? following.copyKey() : null;
        }
    }
}
