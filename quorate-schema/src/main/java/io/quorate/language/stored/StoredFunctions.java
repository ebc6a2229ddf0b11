package io.quorate.language.stored;

import io.quorate.base.SqlException;
import io.quorate.language.parse.ReservedWords;
import java.util.Map;
import java.util.Set;

/**
 * The functions that a stored expression may call. Every node evaluates them in a migration, so a change to the result
 * of one, or to the memory or work that it records, needs a new group version.
 */
final class StoredFunctions {
    /** POW, EXP and the logarithms are absent because their last digit depends on the processor. */
    private static final Set<String> DETERMINISTIC = Set.of("""
        =, <>, <, <=, >, >=, <=>, BETWEEN, IN, AND, OR, XOR, NOT, ISNULL, IS TRUE, IS FALSE, LIKE, REGEXP_LIKE,
        +, -, *, /, DIV, MOD, UNARY -, &, |, ^, ~, <<, >>, BIT_COUNT, ABS, FLOOR, CEILING, ROUND, TRUNCATE, SIGN, SQRT,
        IF, CASE, SIMPLE CASE, IFNULL, COALESCE, NULLIF, GREATEST, LEAST, ELT, FIELD, FIND_IN_SET, LOCATE, INSTR,
        STRCMP, CONCAT, CONCAT_WS, UPPER, LOWER, REVERSE, REPLACE, REPEAT, SPACE, LPAD, RPAD, LEFT, RIGHT, SUBSTR,
        SUBSTRING_INDEX, TRIM, LTRIM, RTRIM, LENGTH, CHAR_LENGTH, BIT_LENGTH, ASCII, HEX, UNHEX, CONV, TO_BASE64,
        FROM_BASE64, MD5, SHA, SHA2, CRC32, UUID_TO_BIN, BIN_TO_UUID, DATE, LAST_DAY, DATEDIFF, TIMEDIFF,
        TIME_TO_SEC, SEC_TO_TIME, DATE_FORMAT, DAYNAME, MONTHNAME, WEEK, YEARWEEK, WEEKOFYEAR, YEAR, QUARTER, MONTH,
        DAYOFMONTH, DAYOFWEEK, DAYOFYEAR, WEEKDAY, TO_DAYS, HOUR, MINUTE, SECOND, MICROSECOND, EXTRACT, DATE_ADD,
        DATE_SUB, TIMESTAMPDIFF, JSON_EXTRACT, JSON_UNQUOTE, JSON_QUOTE, JSON_VALUE, JSON_VALID, JSON_TYPE,
        JSON_LENGTH, JSON_DEPTH, JSON_KEYS, JSON_CONTAINS, JSON_CONTAINS_PATH""".split(",\\s+"));

    private static final Set<String> DISALLOWED_IN_MYSQL = ReservedWords.splitWords("""
        NOW CURRENT_TIMESTAMP LOCALTIME LOCALTIMESTAMP UTC_TIMESTAMP SYSDATE CURDATE CURRENT_DATE UTC_DATE CURTIME
        CURRENT_TIME UTC_TIME UNIX_TIMESTAMP RAND UUID UUID_SHORT DATABASE SCHEMA USER CURRENT_USER SESSION_USER
        SYSTEM_USER VERSION CONNECTION_ID ROW_COUNT FOUND_ROWS LAST_INSERT_ID SLEEP GET_LOCK RELEASE_LOCK VALUES""");

    private static final Map<String, String> SYNONYMS = Map.of(
            "OCTET_LENGTH",
            "LENGTH",
            "CHARACTER_LENGTH",
            "CHAR_LENGTH",
            "SHA1",
            "SHA",
            "UCASE",
            "UPPER",
            "LCASE",
            "LOWER",
            "SUBSTRING",
            "SUBSTR",
            "MID",
            "SUBSTR",
            "CEIL",
            "CEILING",
            "DAY",
            "DAYOFMONTH");

    private StoredFunctions() {}

    static String getCanonicalName(String name) {
        return SYNONYMS.getOrDefault(name, name);
    }

    static boolean isDeterministic(String name) {
        return DETERMINISTIC.contains(getCanonicalName(name));
    }

    static boolean isDisallowedInMysql(String name) {
        return DISALLOWED_IN_MYSQL.contains(name);
    }

    static SqlException createUnsupportedError(String feature) {
        return SqlException.unsupported(feature + " in a generated column or CHECK constraint");
    }
}
