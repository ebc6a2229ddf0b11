package io.quorate.node.archive.format;

import io.quorate.base.OperationException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a base backup. It is written last, and may list files that an earlier backup of {@code node} has uploaded.
 *
 * @param ancestorIds the group ids whose data the timeline continues; null from release 0.3.0
 */
public record BaseManifest(
        UUID clusterId,
        String node,
        long epoch,
        List<StoredFile> files,
        @Nullable List<Long> ancestorIds) {
    /** On one node, {@code name}, {@code byteCount} and {@code modificationTime} identify the content of a table file. */
    public record StoredFile(String name, long byteCount, Instant modificationTime, long uploadMicros, long fileId) {
        public List<ObjectName.FilePart> listParts(long groupId) {
            return LongStream.range(0, Math.ceilDiv(byteCount, Archive.PART_BYTES))
                    .mapToObj(number -> new ObjectName.FilePart(groupId, uploadMicros, fileId, number))
                    .toList();
        }
    }

    /** Returns nothing if the manifest is unreadable, which must not prevent the next backup. */
    public static Optional<BaseManifest> findManifest(Archive archive, ObjectName.Base name) {
        try {
            return Optional.of(archive.readJson(name, BaseManifest.class));
        } catch (OperationException _) {
            return Optional.empty();
        }
    }

    public List<ObjectName.FilePart> listParts(long groupId) {
        return files.stream().flatMap(file -> file.listParts(groupId).stream()).toList();
    }
}
