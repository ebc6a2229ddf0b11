package io.quorate.node.identity;

import io.quorate.base.AtomicFiles;
import io.quorate.cluster.admin.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The name under which this node has last had a primary, in a local file. It stands in for a {@link GroupNameRecord}
 * that is not yet logged or flushed, because a node that has moved replays no log. One thread writes it.
 */
final class GroupNameMarker {
    private final Path file;
    private volatile String content;

    GroupNameMarker(Path dataDirectory) {
        file = dataDirectory.resolve("group-name");
        try {
            content = Files.readString(file);
        } catch (IOException e) {
            // The next contact with a primary writes it again.
            content = "";
        }
    }

    @Nullable
    String findName(long groupId) {
        String current = content;
        String prefix = formatPrefix(groupId);
        return current.startsWith(prefix) ? current.substring(prefix.length()) : null;
    }

    void saveName(long groupId, String name) {
        String next = formatPrefix(groupId) + name;
        if (!next.equals(content)) {
            AtomicFiles.writePublicFile(file, next);
            content = next;
        }
    }

    private static String formatPrefix(long groupId) {
        return NodeStatus.formatGroupId(groupId) + " ";
    }
}
