package io.quorate.migration.shadow;

import io.quorate.platform.Directories;
import io.quorate.schema.ByteReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a build of release 0.1.0, which ran each phase over the whole table. Its shadow table is kept if it was
 * complete, and stays ready if it was verified. An earlier phase cannot be continued, so that build starts again.
 *
 * @param stepId identifies the verification that applies to this state
 */
record Version1State(long attemptId, boolean isComplete, long stepId) {
    private static final int FORMAT_VERSION = 1;

    /** Returns null if {@code encoded} has another format version. */
    static @Nullable Version1State tryDecode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        if (reader.readByte() != FORMAT_VERSION) {
            return null;
        }
        long attemptId = reader.readLong();
        boolean isComplete = reader.readString().equals("DIRECT");
        reader.skip(Integer.BYTES);
        return new Version1State(attemptId, isComplete, reader.readLong());
    }

    /** Requires a complete shadow table. */
    BuildState convertState(ShadowLayout layout) {
        return new BuildState(
                attemptId,
                Frontier.ALL_KEYS,
                Collections.nCopies(
                        layout.parts().size(),
                        new BuildState.PartState(Frontier.ALL_KEYS, Frontier.ALL_KEYS, Frontier.ALL_KEYS)));
    }

    /** Adds the tasks that stand for the earlier phases, unless the manifest has them. */
    void convertManifest(TaskManifest manifest) throws IOException {
        if (manifest.findResult(Task.getName(0)) != null) {
            return;
        }
        long rowCount = manifest.listResults("segment-").stream()
                .mapToLong(ByteReader::readVarLong)
                .sum();
        List<TaskResult> results =
                new ArrayList<>(List.of(TaskResult.createMarker(0, Task.Kind.IMPORT_PARTS, rowCount)));
        if (manifest.findResult("verify-" + stepId) != null) {
            results.add(TaskResult.createMarker(1, Task.Kind.IMPORT_VERIFICATION, rowCount));
        }
        Directories.deleteRecursively(manifest.getDirectory().resolve("checkpoint"));
        manifest.recordTasks(results);
    }
}
