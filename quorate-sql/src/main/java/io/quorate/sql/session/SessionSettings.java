package io.quorate.sql.session;

import io.quorate.language.function.TemporalFunctions;
import io.quorate.language.parse.LexicalMode;
import io.quorate.language.runtime.SqlMode;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.value.Text;
import io.quorate.transaction.AutoIncrementSequence;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The system variables of a session, with the parsed forms of those that every statement reads. Immutable. */
final class SessionSettings {
    static final SessionSettings DEFAULTS = new SessionSettings(new HashMap<>());

    private final Map<String, @Nullable Object> overrides;
    private final boolean autocommit;
    private final boolean readOnly;
    private final boolean repeatableRead;
    private final Set<SqlMode> sqlModes;
    private final LexicalMode lexicalMode;
    private final ZoneId timeZone;
    private final Collation connectionCollation;
    private final CharacterSet clientCharset;
    private final @Nullable CharacterSet resultsCharset;
    private final Duration lockWaitTimeout;
    private final Duration tableLockTimeout;
    private final AutoIncrementSequence autoIncrementSequence;
    private final Duration idleTimeout;
    private final Duration selectTimeout;
    private final long selectLimit;

    SessionSettings(Map<String, @Nullable Object> overrides) {
        this.overrides = Collections.unmodifiableMap(overrides);
        autocommit = isEnabled("autocommit");
        readOnly = isEnabled("transaction_read_only");
        repeatableRead = getText("transaction_isolation").equals("REPEATABLE-READ");
        sqlModes = SystemVariables.parseSqlModes(getText("sql_mode"));
        lexicalMode = new LexicalMode(
                sqlModes.contains(SqlMode.NO_BACKSLASH_ESCAPES),
                sqlModes.contains(SqlMode.ANSI_QUOTES),
                sqlModes.contains(SqlMode.IGNORE_SPACE));
        timeZone = TemporalFunctions.findTimeZone(getText("time_zone")).orElseThrow();
        connectionCollation =
                Collation.findByName(getText("collation_connection")).orElseThrow();
        clientCharset = CharacterSet.findByName(getText("character_set_client")).orElseThrow();
        resultsCharset =
                CharacterSet.findByName(getText("character_set_results")).orElse(null);
        lockWaitTimeout = Duration.ofSeconds(getNumber("innodb_lock_wait_timeout"));
        tableLockTimeout = Duration.ofSeconds(Math.min(lockWaitTimeout.toSeconds(), getNumber("lock_wait_timeout")));
        autoIncrementSequence =
                new AutoIncrementSequence(getNumber("auto_increment_increment"), getNumber("auto_increment_offset"));
        idleTimeout = Duration.ofSeconds(getNumber("wait_timeout"));
        selectTimeout = Duration.ofMillis(getNumber("max_execution_time"));
        selectLimit = getNumber("sql_select_limit");
    }

    /** Returns these settings after an assignment, or throws MySQL's error for it. */
    SessionSettings withValue(String name, @Nullable Object value) {
        Map<String, @Nullable Object> changed = new HashMap<>(overrides);
        Object parsed = SystemVariables.parseValue(name, value);
        changed.put(name, parsed);
        if (name.equals("character_set_connection")) {
            changed.put(
                    "collation_connection",
                    Text.of(CharacterSet.findByName(String.valueOf(parsed))
                            .orElseThrow()
                            .getDefaultCollation()
                            .getSqlName()));
        } else if (name.equals("collation_connection")) {
            changed.put(
                    "character_set_connection",
                    Text.of(Collation.findByName(String.valueOf(parsed))
                            .orElseThrow()
                            .getCharacterSet()
                            .getSqlName()));
        }
        return changed.equals(overrides) ? this : new SessionSettings(changed);
    }

    @Nullable
    Object getValue(String name) {
        return overrides.containsKey(name) ? overrides.get(name) : SystemVariables.getDefaultValue(name);
    }

    Map<String, @Nullable Object> getOverrides() {
        return overrides;
    }

    boolean isEnabled(String name) {
        return getNumber(name) != 0;
    }

    boolean isAutocommit() {
        return autocommit;
    }

    boolean isReadOnly() {
        return readOnly;
    }

    boolean isRepeatableRead() {
        return repeatableRead;
    }

    boolean hasSqlMode(SqlMode mode) {
        return sqlModes.contains(mode);
    }

    LexicalMode getLexicalMode() {
        return lexicalMode;
    }

    ZoneId getTimeZone() {
        return timeZone;
    }

    Collation getConnectionCollation() {
        return connectionCollation;
    }

    CharacterSet getClientCharset() {
        return clientCharset;
    }

    @Nullable
    CharacterSet getResultsCharset() {
        return resultsCharset;
    }

    Duration getIdleTimeout() {
        return idleTimeout;
    }

    Duration getLockWaitTimeout() {
        return lockWaitTimeout;
    }

    Duration getTableLockTimeout() {
        return tableLockTimeout;
    }

    AutoIncrementSequence getAutoIncrementSequence() {
        return autoIncrementSequence;
    }

    /** Returns zero if there is no limit. */
    Duration getSelectTimeout() {
        return selectTimeout;
    }

    long getSelectLimit() {
        return selectLimit;
    }

    private String getText(String name) {
        return String.valueOf(getValue(name));
    }

    private long getNumber(String name) {
        return getValue(name) instanceof Long number ? number : Long.MAX_VALUE;
    }
}
