package io.quorate.language.function;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Translates a subset of MySQL's regular expressions, which are ICU's, to Java's. Any other syntax gets error 1235.
 *
 * <p>It also inserts a probe wherever a match can advance without reading a character. A {@link Matcher} can be stopped
 * only through calls to its text, and {@code ((){999}){999}} makes none. A probe always matches, and calls {@link
 * CharSequence#length} if the matcher has transparent bounds.
 */
final class RegularExpressionTranslator {
    private static final String PROBE = "(?=)";
    private static final String LINE_TERMINATORS = "\\n-\\r\\x85\\x{2028}\\x{2029}";

    /** Matches the empty string. Without a supplementary character in its pattern, Java can start between two surrogates. */
    private static final String SUFFIX = Character.toString(Character.MIN_SUPPLEMENTARY_CODE_POINT) + "{0}";

    private static final int MAX_EXCERPT_LENGTH = 12;

    /** Case folding can add hundreds of ranges to a set. */
    private static final int MAX_OUTPUT_LENGTH = 512 << 10;

    private static final Pattern QUANTIFIER =
            Pattern.compile("(?:[*+?]|\\{(?<min>\\d{1,6})(?:,\\d{0,6})?})(?<lazy>\\?)?");
    private static final Pattern GROUP_START = Pattern.compile("\\((?:\\?(?::|<?[=!])|(?!\\?))");
    private static final Pattern ASSERTION = Pattern.compile("[$^]|\\\\[AzbB]");
    private static final Pattern CLASS_ESCAPE = Pattern.compile("\\\\[dDsSwW]");
    private static final Pattern NAMED_CLASS = Pattern.compile("\\[:(\\^?)([a-zA-Z]+):]");
    private static final Pattern CHARACTER_ESCAPE = Pattern.compile("\\\\([tnrf ]|\\p{Punct})");
    private static final Pattern PLAIN_CHARACTER = Pattern.compile("[^\\\\(){}*+?]");
    private static final Pattern SET_START = Pattern.compile("\\[(?!:)\\^?");
    private static final Pattern SET_CHARACTER = Pattern.compile("[^\\\\\\[&-]|&(?![&\\[])|-(?![-\\[])");
    private static final Pattern RANGE_DASH = Pattern.compile("-(?![-\\[\\]])");

    private static final Map<String, String> NAMED_CLASSES = Map.of(
            "alpha", "\\p{Alpha}",
            "alnum", "\\p{Alnum}",
            "digit", "\\d",
            "xdigit", "\\p{XDigit}",
            "space", "\\s",
            "blank", "\\p{Blank}",
            "cntrl", "\\p{Cc}",
            "punct", "\\p{P}",
            "upper", "\\p{Upper}",
            "lower", "\\p{Lower}");

    private final String source;
    private final boolean ignoresCase;
    private final Matcher token;
    private final StringBuilder output = new StringBuilder();
    private final StringBuilder literals = new StringBuilder();
    private final Deque<Group> openGroups = new ArrayDeque<>();
    private int offset;
    private int lookbehindDepth;
    private int lastAssertionOffset = -1;
    private boolean hasWordBoundary;

    private record Group(String opening, int offset) {}

    private enum Element {
        /** The start of an alternative, or a quantifier. */
        NO_OPERAND,
        /** Each match of it reads a character or passes a probe. */
        OPERAND,
        /** Like an operand, but ICU can repeat an empty match of it endlessly under a lazy quantifier. */
        GROUP,
        /** A group with an assertion. Java stops repeating it after an empty match, even below the minimum count. */
        GROUP_WITH_ASSERTION,
        /** An assertion whose repetition ICU rejects or treats differently. */
        UNREPEATABLE
    }

    RegularExpressionTranslator(String source, boolean ignoresCase) {
        this.source = source;
        this.ignoresCase = ignoresCase;
        token = QUANTIFIER.matcher(source);
    }

    RegularExpression translatePattern() {
        for (Element previous = Element.NO_OPERAND; offset < source.length(); ) {
            previous = translateElement(previous);
        }
        if (!openGroups.isEmpty()) {
            throw createUnsupportedError();
        }
        try {
            return new RegularExpression(
                    Pattern.compile(output + SUFFIX, Pattern.UNICODE_CHARACTER_CLASS),
                    ignoresCase ? new CaseFolding(literals.toString()) : null,
                    hasWordBoundary);
        } catch (PatternSyntaxException e) {
            throw SqlException.unsupported("this regular expression: " + e.getDescription());
        }
    }

    private Element translateElement(Element previous) {
        if (previous != Element.UNREPEATABLE && lookbehindDepth == 0 && acceptToken(QUANTIFIER)) {
            if (previous == Element.NO_OPERAND) {
                throw new SqlException(
                        ErrorCode.REGULAR_EXPRESSION_SYNTAX,
                        "Syntax error in regular expression: the quantifier at offset " + token.start()
                                + " has no operand");
            }
            String minCount = token.group("min");
            if ((previous != Element.OPERAND && token.group("lazy") != null)
                    || (previous == Element.GROUP_WITH_ASSERTION
                            && minCount != null
                            && Integer.parseInt(minCount) > 1)) {
                offset = token.start();
                throw createUnsupportedError();
            }
            output.append(token.group());
            // A further plus sign would make the quantifier possessive.
            return source.startsWith("+", offset) ? Element.UNREPEATABLE : Element.NO_OPERAND;
        }
        if (acceptToken(GROUP_START)) {
            openGroup(token.group());
            return Element.NO_OPERAND;
        }
        if (acceptText("|")) {
            output.append(previous == Element.NO_OPERAND ? PROBE : "").append('|');
            return Element.NO_OPERAND;
        }
        if (!openGroups.isEmpty() && acceptText(")")) {
            output.append(previous == Element.NO_OPERAND ? PROBE : "").append(')');
            return closeGroup();
        }
        if (acceptToken(ASSERTION)) {
            return translateAssertion(token.group());
        }
        if (acceptText(".")) {
            output.append("[^" + LINE_TERMINATORS + "]");
        } else if (acceptToken(CLASS_ESCAPE)) {
            output.append(token.group());
        } else if (source.startsWith("[", offset)) {
            translateSet();
        } else {
            appendLiteral(readCharacter(PLAIN_CHARACTER));
        }
        return Element.OPERAND;
    }

    private void openGroup(String start) {
        openGroups.push(new Group(start, offset));
        if (start.startsWith("(?<")) {
            lookbehindDepth++;
            output.append(PROBE);
        }
        output.append(start.equals("(") ? "(?:" : start);
    }

    private Element closeGroup() {
        Group group = openGroups.pop();
        String start = group.opening();
        lookbehindDepth -= start.startsWith("(?<") ? 1 : 0;
        if (start.equals("(") || start.equals("(?:")) {
            return lastAssertionOffset > group.offset() ? Element.GROUP_WITH_ASSERTION : Element.GROUP;
        }
        lastAssertionOffset = offset;
        return Element.UNREPEATABLE;
    }

    private Element translateAssertion(String assertion) {
        lastAssertionOffset = offset;
        hasWordBoundary |= assertion.equalsIgnoreCase("\\b");
        if (offset == 1 && assertion.equals("^") && !isNext(QUANTIFIER)) {
            // Without a probe before it, the matcher tries only one start.
            output.append(assertion);
        } else {
            output.append("(?:" + PROBE)
                    .append(
                            assertion.equals("$")
                                    ? "(?=(?:\\r\\n|(?!(?<=\\r)\\n)[" + LINE_TERMINATORS + "])?\\z)"
                                    : assertion)
                    .append(')');
        }
        return assertion.equals("^") ? Element.GROUP : Element.UNREPEATABLE;
    }

    private void translateSet() {
        if (!acceptToken(SET_START)) {
            throw createUnsupportedError();
        }
        output.append(token.group());
        do {
            if (acceptToken(CLASS_ESCAPE)) {
                output.append(token.group());
            } else if (isNext(NAMED_CLASS)) {
                translateNamedClass();
            } else {
                int first = readCharacter(SET_CHARACTER);
                if (acceptToken(RANGE_DASH)) {
                    appendRange(first, readCharacter(SET_CHARACTER));
                } else {
                    appendLiteral(first);
                }
            }
        } while (!acceptText("]"));
        output.append(']');
    }

    private void translateNamedClass() {
        String name = token.group(2).toLowerCase(Locale.ROOT);
        String members = NAMED_CLASSES.get(name);
        if (members == null) {
            throw createUnsupportedError();
        }
        if (ignoresCase && (name.equals("upper") || name.equals("lower"))) {
            throw SqlException.unsupported(
                    token.group() + " in a case-insensitive regular expression; use a binary collation");
        }
        output.append('[').append(token.group(1)).append(members).append(']');
        offset = token.end();
    }

    private int readCharacter(Pattern unescapedCharacter) {
        if (acceptToken(CHARACTER_ESCAPE)) {
            char character = token.group(1).charAt(0);
            return Character.isLetter(character)
                    ? token.group().translateEscapes().charAt(0)
                    : character;
        }
        if (!acceptToken(unescapedCharacter)) {
            throw createUnsupportedError();
        }
        return token.group().codePointAt(0);
    }

    private void appendLiteral(int codePoint) {
        int literal = ignoresCase ? CaseFolding.foldCodePoint(codePoint) : codePoint;
        literals.appendCodePoint(literal);
        appendCodePoint(literal);
    }

    private void appendRange(int first, int last) {
        // In ICU, a dash or an ampersand starts a range only in some positions.
        if (first >= last || first == '-' || first == '&') {
            offset = token.start();
            throw createUnsupportedError();
        }
        appendBounds(first, last);
        BitSet folded = ignoresCase ? CaseFolding.foldRange(first, last) : new BitSet();
        for (int start = folded.nextSetBit(0); start >= 0; start = folded.nextSetBit(folded.nextClearBit(start))) {
            appendBounds(start, folded.nextClearBit(start) - 1);
        }
        if (output.length() > MAX_OUTPUT_LENGTH) {
            throw PatternMatching.createComplexityError();
        }
    }

    private void appendBounds(int first, int last) {
        appendCodePoint(first);
        output.append('-');
        appendCodePoint(last);
    }

    private void appendCodePoint(int codePoint) {
        boolean needsEscape = codePoint < 0x80 && !Character.isLetterOrDigit(codePoint);
        output.append(needsEscape ? "\\" : "").appendCodePoint(codePoint);
    }

    private boolean isNext(Pattern pattern) {
        return token.usePattern(pattern).region(offset, source.length()).lookingAt();
    }

    private boolean acceptToken(Pattern pattern) {
        boolean isNext = isNext(pattern);
        offset = isNext ? token.end() : offset;
        return isNext;
    }

    private boolean acceptText(String text) {
        boolean isNext = source.startsWith(text, offset);
        offset += isNext ? text.length() : 0;
        return isNext;
    }

    private SqlException createUnsupportedError() {
        return SqlException.unsupported("the syntax of a regular expression at offset %d, near \"%s\""
                .formatted(offset, source.substring(offset, Math.min(source.length(), offset + MAX_EXCERPT_LENGTH))));
    }
}
