package io.quorate.sql.session;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.StatementText;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The parsed statements of all sessions by normalized text. Thread-safe. */
final class StatementCache {
    private static final int HEAP_DIVISOR = 32;

    /** Outdated plans are removed only after this many schema changes, so that few of them delay a statement. */
    private static final int MAX_SCHEMA_VERSION_COUNT = 16;

    /** A statement and the number of prepared statements that share it. */
    private record Retention(CachedStatement statement, int referenceCount) {}

    private final Cache<StatementText, CachedStatement> statements = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
            .<StatementText, CachedStatement>weigher((_, statement) -> statement.estimateBytes())
            .build();
    private final Map<StatementText, Retention> retentions = new HashMap<>();
    private final long maxRetainedBytes;
    private long retainedBytes;
    private long schemaVersion;
    private int schemaVersionCount;

    StatementCache(long maxRetainedBytes) {
        this.maxRetainedBytes = maxRetainedBytes;
    }

    @Nullable
    CachedStatement findStatement(StatementText text) {
        return statements.getIfPresent(text);
    }

    void addStatement(CachedStatement statement) {
        statements.put(statement.getText(), statement);
    }

    /** Keeps {@code variant} in {@code statement}, unless the prepared statements have no room for it. */
    synchronized void addPlan(CachedStatement statement, CachedStatement.Variant variant) {
        if (variant.schemaVersion() > schemaVersion) {
            schemaVersion = variant.schemaVersion();
            if (++schemaVersionCount % MAX_SCHEMA_VERSION_COUNT == 0) {
                removeOutdatedPlans();
            }
        }
        Retention retention = retentions.get(statement.getText());
        boolean retained = retention != null && retention.statement().equals(statement);
        if (retained && retainedBytes + variant.getCachedBytes() > maxRetainedBytes) {
            return;
        }
        int previousBytes = statement.estimateBytes();
        statement.addVariant(variant);
        retainedBytes += retained ? statement.estimateBytes() - previousBytes : 0;
        // The cache weighs an entry only when it is written.
        statements.asMap().replace(statement.getText(), statement, statement);
    }

    /** Such a plan keeps the former definitions of its tables, which its weight does not include. */
    private void removeOutdatedPlans() {
        for (Retention retention : retentions.values()) {
            retainedBytes -= retention.statement().estimateBytes();
            retention.statement().removeVariantsBefore(schemaVersion);
            retainedBytes += retention.statement().estimateBytes();
        }
        // An entry keeps its higher weight until it gets a new plan.
        statements.asMap().values().forEach(statement -> statement.removeVariantsBefore(schemaVersion));
    }

    /**
     * Returns the instance that all prepared statements with the text of {@code statement} share, or throws error 1041.
     * Its memory counts toward the limit until the last {@link #releaseStatement}, also after its eviction.
     */
    synchronized CachedStatement retainStatement(CachedStatement statement) {
        Retention retention = retentions.getOrDefault(statement.getText(), new Retention(statement, 0));
        if (retention.referenceCount() == 0) {
            if (retainedBytes + statement.estimateBytes() > maxRetainedBytes) {
                throw new SqlException(
                        ErrorCode.OUT_OF_RESOURCES,
                        "The distinct prepared statements of this node exceed limit=%d bytes; close unused ones"
                                .formatted(maxRetainedBytes));
            }
            retainedBytes += statement.estimateBytes();
        }
        putRetention(retention.statement(), retention.referenceCount() + 1);
        return retention.statement();
    }

    synchronized void releaseStatement(CachedStatement statement) {
        int referenceCount =
                requireNonNull(retentions.remove(statement.getText())).referenceCount();
        if (referenceCount > 1) {
            putRetention(statement, referenceCount - 1);
        } else {
            retainedBytes -= statement.estimateBytes();
        }
    }

    private void putRetention(CachedStatement statement, int referenceCount) {
        retentions.put(statement.getText(), new Retention(statement, referenceCount));
    }
}
