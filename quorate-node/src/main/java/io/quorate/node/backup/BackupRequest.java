package io.quorate.node.backup;

import io.quorate.base.Deadline;
import io.quorate.cluster.GroupConfig;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of {@code quorate backup create}.
 *
 * @param sourceId null to let the command choose
 * @param allowUnconfirmed whether a source may lack acknowledged writes or be inconsistent
 * @param diagnostics receives warnings and progress
 */
public record BackupRequest(
        UUID clusterId,
        GroupConfig group,
        Path directory,
        @Nullable String sourceId,
        boolean allowUnconfirmed,
        Deadline deadline,
        Consumer<String> diagnostics) {}
