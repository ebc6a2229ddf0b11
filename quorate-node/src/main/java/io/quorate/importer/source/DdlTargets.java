package io.quorate.importer.source;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses logged DDL as far as the names of the existing tables and databases that it changes. Quorate's own parser would
 * refuse much of MySQL's syntax. These names precede every string, so the SQL mode does not matter.
 */
final class DdlTargets {
    /** {@code table} is null for a whole database. */
    record Target(String database, @Nullable String table) {}

    /** MySQL turns a versioned comment that it has skipped into a plain one, so the content of any other one has run. */
    private static final Pattern TOKEN = Pattern.compile("""
            (?sx) (?<ignored> \\s++ | /\\*!(?:\\d{5}(?:\\d(?=\\s))?)? | /\\*.*?\\*/ | \\*/ | (?:--(?![!-~])|\\#)[^\\n]*+ )
            | `(?:[^`]++|``)*+` | "(?:[^"]++|"")*+" | [\\w$\\x{80}-\\x{10FFFF}]++ | .""");

    private static final String END = "";

    private final LoggedStatement statement;
    private final Matcher matcher;
    private final List<Target> targets = new ArrayList<>();
    private String token = END;
    private int offset;
    private boolean isCertain = true;

    private DdlTargets(LoggedStatement statement) {
        this.statement = statement;
        matcher = TOKEN.matcher(statement.sql());
        advanceToken();
    }

    /** Returns nothing for an unknown form, or if it had to read a name whose characters are not decoded. */
    static Optional<List<Target>> parseTargets(LoggedStatement statement) {
        DdlTargets parser = new DdlTargets(statement);
        parser.parseStatement();
        return parser.isCertain ? Optional.of(parser.targets) : Optional.empty();
    }

    private void parseStatement() {
        if (acceptAny("CREATE")) {
            acceptAny("UNIQUE", "FULLTEXT", "SPATIAL");
            parseIndex();
        } else if (acceptAny("ALTER")) {
            parseAlter();
        } else if (acceptAny("DROP")) {
            parseDrop();
        } else if (acceptAny("TRUNCATE")) {
            acceptAny("TABLE");
            parseTable();
        } else if (acceptAny("RENAME") && acceptAny("TABLE", "TABLES")) {
            do {
                parseTable();
            } while (acceptAny("TO", ","));
        } else {
            isCertain = false;
        }
    }

    private void parseAlter() {
        if (acceptAny("TABLE")) {
            parseTable();
            // EXCHANGE PARTITION p WITH TABLE t replaces the rows of t.
            while (!isAnyOf(END, "(", "'")) {
                if (!acceptAny("WITH")) {
                    readToken();
                } else if (acceptAny("TABLE")) {
                    parseTable();
                }
            }
        } else if (acceptAny("DATABASE", "SCHEMA")) {
            // The name is optional, and some of the words that start an option are valid names.
            if (isAnyOf("DEFAULT", "CHARACTER", "CHAR", "CHARSET", "COLLATE", "ENCRYPTION", "READ")) {
                targets.add(new Target(statement.defaultDatabase(), null));
            }
            targets.add(new Target(readName(), null));
        }
    }

    private void parseDrop() {
        if (acceptAny("TABLE", "TABLES")) {
            skipIfExists();
            do {
                parseTable();
            } while (acceptAny(","));
        } else if (acceptAny("DATABASE", "SCHEMA")) {
            skipIfExists();
            targets.add(new Target(readName(), null));
        } else {
            parseIndex();
        }
    }

    private void skipIfExists() {
        acceptAny("IF");
        acceptAny("EXISTS");
    }

    private void parseIndex() {
        if (acceptAny("INDEX")) {
            while (!isAnyOf(END) && !acceptAny("ON")) {
                readToken();
            }
            parseTable();
        }
    }

    private void parseTable() {
        String name = readName();
        targets.add(acceptAny(".") ? new Target(name, readName()) : new Target(statement.defaultDatabase(), name));
    }

    private String readName() {
        String text = readToken();
        if (text.length() > 1 && (text.startsWith("`") || text.startsWith("\""))) {
            String quote = text.substring(0, 1);
            return text.substring(1, text.length() - 1).replace(quote + quote, quote);
        }
        isCertain &= text.length() > 1 || text.matches("[\\w$\\P{ASCII}]");
        return text;
    }

    private boolean isAnyOf(String... texts) {
        return Arrays.stream(texts).anyMatch(token::equalsIgnoreCase);
    }

    private boolean acceptAny(String... texts) {
        boolean isMatch = isAnyOf(texts);
        if (isMatch) {
            advanceToken();
        }
        return isMatch;
    }

    private String readToken() {
        String text = token;
        advanceToken();
        return text;
    }

    private void advanceToken() {
        token = END;
        while (token.equals(END) && offset < statement.sql().length() && matcher.find(offset)) {
            offset = matcher.end();
            token = matcher.group("ignored") == null ? matcher.group() : END;
        }
        isCertain &= statement.isUtf8() || token.chars().allMatch(character -> character < 0x80);
    }
}
