package io.quorate.node.archive.restore;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.security.Credentials;
import java.nio.file.Path;

/**
 * The surroundings of one restore.
 *
 * @param workDirectory an empty directory with space for the group's tables and for the rewrites that the log repeats
 */
public record RestoreContext(
        String group, Credentials credentials, Path workDirectory, Deadline deadline, RestoreProgress progress) {
    static void checkDeadline(Deadline deadline) {
        if (deadline.isExpired()) {
            throw OperationException.ofFailure("the restore has not finished within timeout=" + deadline.timeout());
        }
    }
}
