package io.quorate.sql.session;

import com.dynatrace.hash4j.hashing.Hashing;
import io.quorate.commit.CommitService;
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
 * name with the same hash, and either only refuses a restoration. Its sequence is the connection id, and its insert id
 * is the id of the router's session, or 0 from a node that did not record that.
 */
record LockGrantLog(Store store, CommitService commitService) {
    /** Returns a future that completes once a majority has confirmed {@code epoch}, and the record is applied. */
    CompletableFuture<@Nullable Void> recordGrant(String name, SqlSession grantee, long epoch) {
        SessionResult grant =
                new SessionResult(hashName(name), grantee.options.connectionId(), 0, grantee.routerSessionId);
        return CommitService.adaptCallback(
                callback -> commitService.submit(epoch, new WriteEntryBuilder().build(grant), callback));
    }

    boolean needsRenewal(String name) {
        return store.isSessionResultAbsentOrAging(hashName(name));
    }

    /** Returns whether it is certain that no connection was granted the lock after {@code session}. */
    boolean isLastGrantee(String name, SqlSession session) {
        SessionResult grant = store.findSessionResult(hashName(name));
        if (grant == null) {
            return store.getExpiredSessionIndex() == 0;
        }
        return grant.sequence() == session.options.connectionId()
                && (grant.insertId() == 0 || grant.insertId() == session.routerSessionId);
    }

    private static long hashName(String name) {
        return Hashing.komihash5_0().hashCharsToLong(name);
    }
}
