package io.quorate.sql.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.quorate.sql.parse.StatementText;

/** The parsed statements of all sessions by normalized text. Thread-safe. */
final class StatementCache {
    private static final int HEAP_DIVISOR = 32;
    private static final int BYTES_PER_STATEMENT = 4096;
    private static final int BYTES_PER_CHARACTER = 32;

    private final Cache<StatementText, CachedStatement> statements = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
            .<StatementText, CachedStatement>weigher((text, _) -> Math.clamp(
                    BYTES_PER_STATEMENT + (long) BYTES_PER_CHARACTER * text.bytes().length, 0, Integer.MAX_VALUE))
            .build();

    CachedStatement getStatement(StatementText text) {
        CachedStatement statement = statements.getIfPresent(text);
        if (statement == null) {
            // Parsing outside the cache's lock keeps a long statement from blocking other event loops.
            statement = new CachedStatement(text);
            statements.put(text, statement);
        }
        return statement;
    }
}
