package io.quorate.migration.shadow;

import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.entry.KeyRange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Checks that the store holds the files that the manifest takes for ingested. A crash never separates the two, but an
 * old copy of either directory does, and the manifest's digests would then verify data that the store lacks.
 */
final class IngestCheck {
    private IngestCheck() {}

    /** For the apply thread. Throws {@code IllegalStateException} if {@code keyspace} does not match {@code results}. */
    static void checkPart(
            Part part, Keyspace keyspace, Frontier direct, List<TaskResult> results, Path directory, ReadView view) {
        if (results.isEmpty() && !part.isKept() && keyspace.hasData()) {
            throw new IllegalStateException(
                    "%s has data, but the manifest in %s has no task".formatted(keyspace, directory));
        }
        Frontier previous = Frontier.NO_KEYS;
        for (TaskResult result : results) {
            Task task = result.task();
            if (task.kind() == Task.Kind.SCAN ? !part.inSourceOrder() : task.partNumber() != part.number()) {
                continue;
            }
            // The files of a task are ingested atomically, so one entry shows that the store has all of them.
            // The direct frontier enters a range only after its ingest, and until then nothing deletes its entries.
            if (!direct.isAheadOf(previous)
                    && result.fileNames().stream().map(directory::resolve).anyMatch(Files::notExists)
                    && isEmpty(keyspace, result.written().getRangeFrom(previous), view)) {
                throw new IllegalStateException(
                        "%s lacks the files of task %d in %s".formatted(keyspace, task.number(), directory));
            }
            previous = previous.advanceTo(result.written());
        }
    }

    private static boolean isEmpty(Keyspace keyspace, KeyRange range, ReadView view) {
        try (Cursor cursor = view.openCursor(keyspace, range.start(), range.end(), false)) {
            return !cursor.next();
        }
    }
}
