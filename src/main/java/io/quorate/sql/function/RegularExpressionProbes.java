package io.quorate.sql.function;

import static java.util.stream.Collectors.joining;

import io.quorate.schema.SqlException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Inserts a probe wherever a regular expression can advance without reading a character. A {@link Matcher} can be stopped
 * only through calls to its text, and {@code ((){999}){999}} makes none. A probe always matches, and calls {@link
 * CharSequence#length} if the matcher has transparent bounds.
 */
final class RegularExpressionProbes {
    private static final String PROBE = "(?=)";
    private static final Pattern ESCAPE = Pattern.compile("\\\\Q(.*?)(?:\\\\E|\\z)|\\\\.", Pattern.DOTALL);

    /** An unquantified {@code ^} at offset 0 is not an assertion token, so that the matcher still tries only one start. */
    private static final Pattern TOKEN = Pattern.compile("""
            (?<assertion> (?!\\A)\\^ | \\^(?=[*+?{]) | \\$ | \\\\(?:b\\{g} | [AbBGzZ] | k<\\w+> | [1-9](?!\\d)) )
            | (?<unsupported> \\\\[1-9]\\d+ | \\(\\?\\w*x )
            | (?<setOperator> -(?=-) | (?<=[]}])[-&](?=\\[ | \\\\[pP]) )
            | (?<flags> \\(\\?[\\w-]*\\) )
            | (?<group> \\( (?:\\? (?:<?[=!] | > | <\\w+> | [\\w-]*:) )? )
            | (?<quantifier> (?:[*+?] | \\{[\\d,]+}) [?+]? )
            | \\[\\^?]? | \\\\[pPxN]\\{[^}]*} | \\\\c?. | .
            """, Pattern.COMMENTS | Pattern.DOTALL);

    private final StringBuilder output = new StringBuilder();
    private final Deque<String> groupTerminators = new ArrayDeque<>();
    private int classDepth;

    /** Whether the previous token ended an operand. Each match of an operand reads a character or passes a probe. */
    private boolean followsOperand;

    private RegularExpressionProbes() {}

    /** Compiles {@code source} with probes, after checking its syntax without them. */
    static Pattern compilePattern(String source, int flags) {
        Pattern pattern = Pattern.compile(source, flags);
        RegularExpressionProbes probes = new RegularExpressionProbes();
        Matcher token = TOKEN.matcher(
                ESCAPE.matcher(source).replaceAll(escape -> Matcher.quoteReplacement(expandQuotation(escape))));
        while (token.find()) {
            probes.appendToken(token);
        }
        String probedSource = probes.output.toString();
        return probedSource.equals(source) ? pattern : Pattern.compile(probedSource, flags);
    }

    private static String expandQuotation(MatchResult escape) {
        String quotedText = escape.group(1);
        return quotedText == null
                ? escape.group()
                : quotedText.codePoints().mapToObj("\\x{%x}"::formatted).collect(joining());
    }

    private void appendToken(Matcher token) {
        String text = token.group();
        boolean endsOperand = true;
        if (text.startsWith("[")) {
            classDepth++;
        } else if (classDepth > 0) {
            if (token.group("setOperator") != null) {
                throw SqlException.unsupported("the set operators '-', '--' and '&' in a regular expression; use '&&'");
            }
            classDepth -= text.equals("]") ? 1 : 0;
        } else if (token.group("unsupported") != null) {
            throw SqlException.unsupported("'" + text + "' in a regular expression");
        } else if (token.group("assertion") != null) {
            text = "(?:" + PROBE + text + ")";
        } else if (token.group("group") != null) {
            boolean isLookbehind = text.equals("(?<=") || text.equals("(?<!");
            groupTerminators.push(isLookbehind ? "))" : ")");
            text = isLookbehind ? "(?:" + PROBE + text : text;
            endsOperand = false;
        } else if (text.equals("|") || text.equals(")")) {
            endsOperand = text.equals(")");
            text = (followsOperand ? "" : PROBE) + (endsOperand ? groupTerminators.pop() : text);
        } else if (token.group("quantifier") != null && !followsOperand) {
            throw new PatternSyntaxException("Quantifier '" + text + "' has no operand", text, 0);
        } else {
            endsOperand = token.group("quantifier") == null && token.group("flags") == null;
        }
        output.append(text);
        followsOperand = endsOperand;
    }
}
