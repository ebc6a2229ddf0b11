package io.quorate.sql.session;

import static io.quorate.mysql.TestPackets.assertFailsWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.language.parse.LexicalMode;
import io.quorate.language.parse.StatementText;
import org.junit.jupiter.api.Test;

class StatementCacheTest {
    @Test
    void countsSharedStatementOnceUntilItsLastRelease() {
        CachedStatement shared = parseStatement("SELECT 1");
        CachedStatement other = parseStatement("SELECT 2");
        StatementCache cache = new StatementCache(shared.estimateBytes());
        cache.retainStatement(shared);
        assertThat(cache.retainStatement(parseStatement("SELECT 1"))).isSameAs(shared);

        cache.releaseStatement(shared);
        assertFailsWith(ErrorCode.OUT_OF_RESOURCES, () -> cache.retainStatement(other));
        cache.releaseStatement(shared);
        assertThat(cache.retainStatement(other)).isSameAs(other);
    }

    private static CachedStatement parseStatement(String sql) {
        return new CachedStatement(new StatementText(sql.getBytes(UTF_8), LexicalMode.DEFAULT));
    }
}
