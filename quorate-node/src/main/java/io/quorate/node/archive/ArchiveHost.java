package io.quorate.node.archive;

import io.quorate.base.Futures;
import io.quorate.base.OperationException;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.cluster.security.Credentials;
import io.quorate.commit.CommitService;
import io.quorate.log.CommittedLogReader;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.replica.Replica;
import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.IoBudget;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.payload.Ancestor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * What the archive uses of its node.
 *
 * @param logReaders creates a reader that starts at an index
 * @param isDiskLow whether the tables' file system has no space for optional files
 */
public record ArchiveHost(
        NodeConfig config,
        Credentials credentials,
        Store store,
        CommitService commits,
        Replica replica,
        ConditionTracker conditions,
        PeerNetwork network,
        LongFunction<CommittedLogReader> logReaders,
        LongSupplier groupId,
        IoBudget ioBudget,
        BooleanSupplier isDiskLow) {

    /** Returns once the entry is applied on this node, or throws {@link SqlException}. */
    void commitPayload(long epoch, byte[] payload) {
        Futures.joinFuture(CommitService.adaptCallback(callback -> commits.submit(epoch, payload, callback)));
    }

    /** Returns the group ids whose data this group continues, oldest first. */
    List<Long> listAncestorIds() {
        try (ReadView view = store.openReadView()) {
            return view.getHistory().listAncestors().stream()
                    .map(Ancestor::groupId)
                    .toList();
        }
    }

    /** Opens the archive. A directory on the tables' file system takes no objects while that is low on space. */
    Archive openArchive(ArchiveAccess access) {
        return new Archive(access, config.group(), () -> {
            if (access.s3() == null && isDiskLow.getAsBoolean() && sharesDataFileSystem(Path.of(access.location()))) {
                throw OperationException.ofFailure("%s is on the file system of node %s, which is almost full"
                        .formatted(access.location(), config.id()));
            }
        });
    }

    private boolean sharesDataFileSystem(Path directory) {
        DataDirectory data = new DataDirectory(config.dataDirectory());
        try {
            return List.of(Files.getFileStore(data.getTablesDirectory()), Files.getFileStore(data.getLogDirectory()))
                    .contains(Files.getFileStore(directory));
        } catch (IOException _) {
            return false;
        }
    }
}
