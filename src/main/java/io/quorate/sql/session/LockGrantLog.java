package io.quorate.sql.session;

import com.dynatrace.hash4j.hashing.Hashing;
import io.quorate.sql.CommitService;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.WriteEntryBuilder;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Records in the replicated log which connection was last granted each named lock. A router can restore a lock only
 * for that connection, so a session never continues as the holder after another has held the lock. Thread-safe.
 *
 * <p>A record is a session result whose session id is a hash of the name. It can be evicted, or replaced by that of a
 * name with the same hash, and either only refuses a restoration.
 */
record LockGrantLog(Store store, CommitService commitService) {
    /** Returns whether every primary from now on records its grants. */
    boolean isEnabled() {
        return store.getGroupVersion().isAtLeast(GroupVersion.V2);
    }

    /** Returns a future that completes once a majority has confirmed {@code epoch}, and any record is applied. */
    CompletableFuture<@Nullable Void> recordGrant(String name, long connectionId, long epoch) {
        return CommitService.adaptCallback(callback -> {
            if (isEnabled()) {
                commitService.submit(
                        epoch,
                        new WriteEntryBuilder().build(new SessionResult(hashName(name), connectionId, 0, 0)),
                        callback);
            } else {
                commitService.confirmEpoch(epoch, callback);
            }
        });
    }

    boolean hasRecord(String name) {
        return store.findSessionResult(hashName(name)) != null;
    }

    /** Returns whether it is certain that no connection was granted the lock after {@code connectionId}. */
    boolean isLastGrantee(String name, long connectionId) {
        SessionResult grant = store.findSessionResult(hashName(name));
        return grant != null ? grant.sequence() == connectionId : !isEnabled() || store.getExpiredSessionIndex() == 0;
    }

    private static long hashName(String name) {
        return Hashing.komihash5_0().hashCharsToLong(name);
    }
}
