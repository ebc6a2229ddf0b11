package io.quorate.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Conversions;
import io.quorate.language.function.Arithmetic;
import io.quorate.language.function.TemporalFunctions;
import io.quorate.language.parse.ExpressionDeclaration;
import io.quorate.language.runtime.SqlMode;
import io.quorate.language.syntax.Node;
import io.quorate.platform.Resources;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.ServerProperties;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The system variables: their defaults, and the values that SET accepts. A value is a number, {@code Text} or null. */
final class SystemVariables {
    private static final String DEFAULT_SQL_MODE =
            "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION";
    private static final long MAX_TIMEOUT_SECONDS = 31_536_000;
    private static final int MAX_NAME_LIST_LENGTH = 16 << 10;
    private static final Map<String, Definition> DEFINITIONS = new HashMap<>();

    private static final Parser READ_ONLY = (name, _) -> {
        throw new SqlException(ErrorCode.READ_ONLY_VARIABLE, "Variable '" + name + "' is a read only variable");
    };
    private static final Set<String> SESSION_ONLY_NAMES =
            Set.of("warning_count", "identity", "last_insert_id", "sql_log_bin");
    private static final Set<String> READ_ONLY_SESSION_NAMES =
            Set.of("warning_count", "max_allowed_packet", "net_buffer_length");

    /** The names that SHOW VARIABLES lists on MySQL 8.4. */
    private static final Set<String> MYSQL_NAMES =
            Set.of(new String(Resources.readResource(SystemVariables.class, "mysql-variables.txt"), UTF_8)
                    .strip()
                    .split("\\s+", -1));

    /** Returns the canonical form of an assigned value, or throws {@code SqlException}. */
    @FunctionalInterface
    private interface Parser {
        @Nullable
        Object parseValue(String name, @Nullable Object value);
    }

    private record Definition(Object defaultValue, boolean isSwitch, Parser parser) {}

    static {
        defineSettings();
        defineInertSettings();
        defineFixedSettings();
        defineServerProperties();
    }

    private SystemVariables() {}

    private static void defineSettings() {
        defineSwitches(true, "autocommit", "sql_notes");
        defineSwitches(false, "transaction_read_only", "sql_safe_updates", ExpressionDeclaration.VERSION_2_VARIABLE);
        defineVariables(
                "utf8mb4", SystemVariables::parseCharacterSet, "character_set_client", "character_set_connection");
        defineVariables(
                "utf8mb4",
                (name, value) -> value == null ? null : parseCharacterSet(name, value),
                "character_set_results");
        defineVariables(Collation.DEFAULT.getSqlName(), SystemVariables::parseCollation, "collation_connection");
        defineVariables(DEFAULT_SQL_MODE, SystemVariables::parseSqlMode, "sql_mode");
        defineVariables("SYSTEM", SystemVariables::parseTimeZone, "time_zone");
        defineVariables("REPEATABLE-READ", SystemVariables::parseIsolation, "transaction_isolation");
        defineVariables(Numbers.fromUnsigned(-1), createIntegerParser(0, Long.MAX_VALUE), "sql_select_limit");
        defineVariables(1024L, createIntegerParser(4, Long.MAX_VALUE), "group_concat_max_len");
        defineVariables(50L, createIntegerParser(1, 1L << 30), "innodb_lock_wait_timeout");
        defineVariables(0L, createIntegerParser(0, (1L << 32) - 1), "max_execution_time");
        defineVariables(28_800L, createIntegerParser(1, MAX_TIMEOUT_SECONDS), "wait_timeout");
    }

    /** These control features that do not exist here or that are only hints, so no value changes a result. */
    private static void defineInertSettings() {
        defineSwitches(true, "foreign_key_checks", "unique_checks", "sql_log_bin", "session_track_schema");
        defineSwitches(false, "session_track_state_change", "sql_warnings");
        defineVariables(
                "time_zone,autocommit,character_set_client,character_set_results,character_set_connection",
                SystemVariables::parseNameList,
                "session_track_system_variables");
        defineVariables(86_400L, createIntegerParser(0, MAX_TIMEOUT_SECONDS), "information_schema_stats_expiry");
        defineVariables(28_800L, createIntegerParser(1, MAX_TIMEOUT_SECONDS), "interactive_timeout");
        defineVariables(30L, createIntegerParser(1, MAX_TIMEOUT_SECONDS), "net_read_timeout");
        defineVariables(60L, createIntegerParser(1, MAX_TIMEOUT_SECONDS), "net_write_timeout");
        defineVariables(MAX_TIMEOUT_SECONDS, createIntegerParser(1, MAX_TIMEOUT_SECONDS), "lock_wait_timeout");
    }

    /** MySQL lets a session change these; here only the default is implemented. */
    private static void defineFixedSettings() {
        Parser fixed = SystemVariables::parseFixedValue;
        defineVariables(true, fixed, "sql_quote_show_create", "explicit_defaults_for_timestamp", "sql_big_selects");
        defineVariables(false, fixed, "sql_auto_is_null", "sql_require_primary_key");
        defineVariables(1L, createIntegerParser(1, 65_535), "auto_increment_increment", "auto_increment_offset");
        defineVariables((long) Arithmetic.DIVISION_SCALE_INCREMENT, fixed, "div_precision_increment");
        defineVariables("InnoDB", fixed, "default_storage_engine");
        defineVariables("ROW", fixed, "binlog_format");
        defineVariables("FULL", fixed, "binlog_row_image");
        defineVariables("", fixed, "binlog_row_value_options");
        defineVariables("en_US", fixed, "lc_time_names", "lc_messages");
        defineVariables("NONE", fixed, "terminology_use_previous");
        defineVariables("utf8mb4", fixed, "character_set_server", "character_set_database");
        defineVariables(Collation.DEFAULT.getSqlName(), fixed, "collation_server", "collation_database");
        defineVariables(0L, fixed, "identity", "last_insert_id", "default_week_format");
    }

    private static void defineServerProperties() {
        Parser readOnly = READ_ONLY;
        defineVariables(ServerProperties.VERSION, readOnly, "version");
        defineVariables("Quorate", readOnly, "version_comment");
        defineVariables("", readOnly, "license", "init_connect", "gtid_executed", "gtid_purged");
        defineVariables("OFF", readOnly, "gtid_mode");
        defineVariables("", readOnly, "server_uuid");
        defineVariables(0L, readOnly, "server_id", "binlog_expire_logs_seconds");
        defineVariables("FULL", readOnly, "binlog_row_metadata");
        defineVariables("CRC32", readOnly, "binlog_checksum");
        // Flyway then creates its history table without CREATE TABLE ... SELECT.
        defineVariables("ON", readOnly, "enforce_gtid_consistency");
        defineVariables("UTC", readOnly, "system_time_zone");
        defineVariables("utf8mb3", readOnly, "character_set_system");
        defineVariables(
                false, readOnly, "read_only", "super_read_only", "innodb_read_only", "performance_schema", "log_bin");
        defineVariables(0L, readOnly, "lower_case_table_names", "quorate_epoch", "warning_count");
        defineVariables((long) ServerProperties.MAX_PACKET_BYTES, readOnly, "max_allowed_packet");
        defineVariables(16_384L, readOnly, "net_buffer_length");
    }

    static Set<String> listNames() {
        return Collections.unmodifiableSet(DEFINITIONS.keySet());
    }

    static void checkScope(Node.SystemVariable variable) {
        String name = variable.name();
        boolean exists = switch (variable.scope()) {
            case GLOBAL -> !SESSION_ONLY_NAMES.contains(name);
            case SESSION -> !getDefinition(name).parser().equals(READ_ONLY) || READ_ONLY_SESSION_NAMES.contains(name);
            case UNSPECIFIED -> true;
        };
        if (!exists) {
            throw new SqlException(
                    ErrorCode.READ_ONLY_VARIABLE,
                    "Variable '%s' is a %s variable"
                            .formatted(name, variable.scope() == Node.VariableScope.GLOBAL ? "SESSION" : "GLOBAL"));
        }
    }

    /** MySQL's integer variables are unsigned, and its switches are signed. */
    static boolean isUnsigned(String name) {
        Definition definition = getDefinition(name);
        return definition.defaultValue() instanceof Number && !definition.isSwitch() && !name.equals("quorate_epoch");
    }

    static Object getDefaultValue(String name) {
        return getDefinition(name).defaultValue();
    }

    static @Nullable Object parseValue(String name, @Nullable Object value) {
        return getDefinition(name).parser().parseValue(name, value);
    }

    /** Returns a value as SHOW VARIABLES prints it. */
    static String formatValue(String name, @Nullable Object value) {
        if (getDefinition(name).isSwitch()) {
            return Objects.equals(value, 1L) ? "ON" : "OFF";
        }
        return value == null ? "" : value.toString();
    }

    static Set<SqlMode> parseSqlModes(String text) {
        Set<SqlMode> modes = EnumSet.noneOf(SqlMode.class);
        Arrays.stream(text.split(","))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .forEach(name -> modes.add(Arrays.stream(SqlMode.values())
                        .filter(mode -> mode.name().equalsIgnoreCase(name))
                        .findFirst()
                        .orElseThrow(() -> SqlException.unsupported("sql_mode " + name))));
        if (modes.contains(SqlMode.TRADITIONAL)) {
            modes.addAll(EnumSet.range(SqlMode.STRICT_TRANS_TABLES, SqlMode.NO_ENGINE_SUBSTITUTION));
        }
        return modes;
    }

    private static Definition getDefinition(String name) {
        Definition definition = DEFINITIONS.get(name);
        if (definition == null) {
            throw MYSQL_NAMES.contains(name)
                    ? SqlException.unsupported("system variable " + name)
                    : new SqlException(ErrorCode.UNKNOWN_SYSTEM_VARIABLE, "Unknown system variable '" + name + "'");
        }
        return definition;
    }

    private static void defineVariables(Object defaultValue, Parser parser, String... names) {
        Object value = switch (defaultValue) {
            case String text -> Text.of(text);
            case Boolean enabled -> Conversions.fromBoolean(enabled);
            default -> defaultValue;
        };
        for (String name : names) {
            DEFINITIONS.put(name, new Definition(value, defaultValue instanceof Boolean, parser));
        }
    }

    private static void defineSwitches(boolean defaultValue, String... names) {
        defineVariables(defaultValue, SystemVariables::parseSwitch, names);
    }

    private static Object parseSwitch(String name, @Nullable Object value) {
        return switch (getText(name, value).toUpperCase(Locale.ROOT)) {
            case "1", "ON", "TRUE" -> 1L;
            case "0", "OFF", "FALSE" -> 0L;
            default -> throw createValueError(name, value);
        };
    }

    private static Parser createIntegerParser(long minimum, long maximum) {
        return (name, value) -> switch (value) {
            case Long number -> Math.clamp(number, minimum, maximum);
            case BigInteger number -> maximum == Long.MAX_VALUE ? number : (Object) maximum;
            case null, default ->
                throw new SqlException(
                        ErrorCode.INVALID_VARIABLE_TYPE, "Incorrect argument type to variable '" + name + "'");
        };
    }

    private static Object parseFixedValue(String name, @Nullable Object value) {
        Definition definition = getDefinition(name);
        if (!getText(name, definition.isSwitch() ? parseSwitch(name, value) : value)
                .equalsIgnoreCase(definition.defaultValue().toString())) {
            throw SqlException.unsupported(name + " other than " + definition.defaultValue());
        }
        return definition.defaultValue();
    }

    private static Object parseNameList(String name, @Nullable Object value) {
        String names = getText(name, value);
        if (names.length() > MAX_NAME_LIST_LENGTH) {
            throw createValueError(name, value);
        }
        return Text.of(names);
    }

    private static Object parseCharacterSet(String name, @Nullable Object value) {
        String text = getText(name, value);
        return Text.of(CharacterSet.findByName(text)
                .orElseThrow(() -> SqlException.unsupported("character set " + text))
                .getSqlName());
    }

    private static Object parseCollation(String name, @Nullable Object value) {
        String text = getText(name, value);
        return Text.of(Collation.findByName(text)
                .orElseThrow(() -> SqlException.unsupported("collation " + text))
                .getSqlName());
    }

    private static Object parseSqlMode(String name, @Nullable Object value) {
        return Text.of(
                parseSqlModes(getText(name, value)).stream().map(SqlMode::name).collect(Collectors.joining(",")));
    }

    private static Object parseTimeZone(String name, @Nullable Object value) {
        String text = getText(name, value);
        if (TemporalFunctions.findTimeZone(text).isEmpty()) {
            throw new SqlException(ErrorCode.UNKNOWN_TIME_ZONE, "Unknown or incorrect time zone: '" + text + "'");
        }
        return Text.of(text);
    }

    private static Object parseIsolation(String name, @Nullable Object value) {
        String level = getText(name, value).toUpperCase(Locale.ROOT);
        return switch (level) {
            case "REPEATABLE-READ", "READ-COMMITTED" -> Text.of(level);
            case "READ-UNCOMMITTED", "SERIALIZABLE" -> throw SqlException.unsupported("isolation level " + level);
            default -> throw createValueError(name, value);
        };
    }

    private static String getText(String name, @Nullable Object value) {
        if (value == null) {
            throw createValueError(name, null);
        }
        return ValueFormat.format(value, 0, ZoneOffset.UTC);
    }

    private static SqlException createValueError(String name, @Nullable Object value) {
        return new SqlException(
                ErrorCode.INVALID_VARIABLE_VALUE,
                "Variable '" + name + "' can't be set to the value of '" + ValueFormat.describeValue(value, 0) + "'");
    }
}
