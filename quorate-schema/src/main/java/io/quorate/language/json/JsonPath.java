package io.quorate.language.json;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.value.JsonText;
import io.quorate.schema.value.Text;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A path expression in MySQL's syntax. Immutable. */
public final class JsonPath {
    private sealed interface Leg {}

    private record Member(JsonValue key) implements Leg {}

    /** {@code .*} for an object, or {@code [*]} for an array. */
    private record Wildcard(JsonValue.Kind containerKind) implements Leg {}

    /** An index or an inclusive range. Index -1 is the last element. */
    private record Elements(long firstIndex, long lastIndex, boolean isRange) implements Leg {}

    /** {@code **}: a value and all values within it. */
    private record Descendants() implements Leg {}

    private static final int MAX_LENGTH = 16 << 10;
    private static final long MAX_INDEX = (1L << Integer.SIZE) - 1;
    private static final Pattern ROOT = Pattern.compile("\\s*+\\$\\s*+");
    private static final Pattern LEG = Pattern.compile(
            """
        (?: \\. \\s*+ (?: (?<members>\\*) | (?<quoted>"(?:[^"\\\\]++|\\\\.)*+") | (?<name>[^\\s.\\[*]++) )
          | \\[ \\s*+ (?: (?<elements>\\*) | (?<first>INDEX) (?: \\s++ to \\s++ (?<last>INDEX) )? ) \\s*+ ]
          | \\*\\* (?=\\s*+[.\\[])
        ) \\s*+""".replace("INDEX", "\\d++ | last (?: \\s*+ - \\s*+ \\d++ )?"), Pattern.COMMENTS | Pattern.DOTALL);
    private static final Pattern IDENTIFIER = Pattern.compile("[\\p{L}$_][\\p{L}\\p{Nd}$_]*+");

    private final List<Leg> legs;

    /** Whether a value that is not an array counts as an array of one element. */
    private final boolean wrapsValues;

    private JsonPath(List<Leg> legs, boolean wrapsValues) {
        this.legs = legs;
        this.wrapsValues = wrapsValues;
    }

    /** Parses {@code text}, or throws error 3143. */
    public static JsonPath parsePath(String text) {
        if (text.length() > MAX_LENGTH) {
            throw SqlException.unsupported("a JSON path of more than " + MAX_LENGTH + " characters");
        }
        Matcher root = ROOT.matcher(text);
        if (!root.lookingAt()) {
            throw createSyntaxError(0);
        }
        List<Leg> legs = new ArrayList<>();
        Matcher leg = LEG.matcher(text);
        for (int position = root.end(); position < text.length(); position = leg.end()) {
            if (!leg.region(position, text.length()).lookingAt()) {
                throw createSyntaxError(position);
            }
            legs.add(createLeg(leg));
        }
        return new JsonPath(legs, true);
    }

    private static Leg createLeg(Matcher leg) {
        String name = leg.group("name");
        if (name != null) {
            if (IDENTIFIER.matcher(name).matches()) {
                return new Member(JsonValue.of(Text.of(JsonText.quoteString(name))));
            }
            throw name.contains("\\") || !Text.of(name).isAscii()
                    ? SqlException.unsupported("the key " + name + " without quotes in a JSON path")
                    : createSyntaxError(leg.end());
        }
        String quoted = leg.group("quoted");
        if (quoted != null) {
            try {
                return new Member(JsonValue.of(JsonText.normalizeDocument(quoted, "a JSON path")));
            } catch (SqlException _) {
                throw createSyntaxError(leg.end());
            }
        }
        if (leg.group("first") != null) {
            boolean isRange = leg.group("last") != null;
            long firstIndex = parseIndex(leg, "first");
            long lastIndex = isRange ? parseIndex(leg, "last") : firstIndex;
            if (firstIndex > lastIndex && (firstIndex < 0) == (lastIndex < 0)) {
                throw createSyntaxError(leg.end());
            }
            return new Elements(firstIndex, lastIndex, isRange);
        }
        if (leg.group("members") != null) {
            return new Wildcard(JsonValue.Kind.OBJECT);
        }
        return leg.group("elements") != null ? new Wildcard(JsonValue.Kind.ARRAY) : new Descendants();
    }

    private static long parseIndex(Matcher leg, String groupName) {
        String text = leg.group(groupName);
        double distance = Double.parseDouble("0" + text.replaceAll("\\D", ""));
        if (distance > MAX_INDEX) {
            throw createSyntaxError(leg.start(groupName));
        }
        return text.startsWith("last") ? -1 - (long) distance : (long) distance;
    }

    private static SqlException createSyntaxError(int position) {
        return new SqlException(
                ErrorCode.INVALID_JSON_PATH,
                "Invalid JSON path expression. The error is around character position " + position + ".");
    }

    /** Returns this path with indexes that select only from arrays. */
    public JsonPath withoutWrapping() {
        return new JsonPath(legs, false);
    }

    /** Returns this path without its last leg, or null for the root. */
    public @Nullable JsonPath findParent() {
        return legs.isEmpty() ? null : new JsonPath(legs.subList(0, legs.size() - 1), wrapsValues);
    }

    /**
     * Returns {@code parent}, a match of {@link #findParent}, with {@code value} at the last leg, which matches nothing
     * yet. A null {@code value} removes the match of that leg instead. The path must match at most one value.
     */
    public Text changeParent(JsonValue parent, @Nullable Text value) {
        JsonContainer changed = new JsonContainer(legs.getLast() instanceof Member);
        if (legs.getLast() instanceof Member(JsonValue key)) {
            if (parent.getKind() != JsonValue.Kind.OBJECT) {
                return parent.toText();
            }
            for (Iterator<JsonValue> items = parent.listItems().iterator(); items.hasNext(); ) {
                Text name = items.next().toUnquotedText();
                Text member = items.next().toText();
                if (!name.equals(key.toUnquotedText())) {
                    changed.addItem(name, member);
                }
            }
            if (value != null) {
                changed.addItem(key.toUnquotedText(), value);
            }
            return changed.toText();
        }
        boolean isArray = parent.getKind() == JsonValue.Kind.ARRAY;
        List<Text> elements = new ArrayList<>((isArray ? parent.listChildren() : Stream.of(parent))
                .map(JsonValue::toText)
                .toList());
        long legIndex = ((Elements) legs.getLast()).firstIndex();
        long index = legIndex < 0 ? elements.size() + legIndex : legIndex;
        if (value != null) {
            elements.add(Math.clamp(index, 0, elements.size()), value);
        } else if (isArray && index >= 0 && index < elements.size()) {
            elements.remove((int) index);
        } else {
            return parent.toText();
        }
        elements.forEach(element -> changed.addItem(null, element));
        return changed.toText();
    }

    public boolean canMatchSeveral() {
        return legs.stream()
                .anyMatch(leg -> leg instanceof Elements elements ? elements.isRange : !(leg instanceof Member));
    }

    /** Returns the distinct matches in MySQL's order. {@code matchListener} receives each value that a leg selects. */
    public Collection<JsonValue> findMatches(JsonValue root, Consumer<JsonValue> matchListener) {
        Collection<JsonValue> matches = List.of(root);
        for (Leg leg : legs) {
            Map<Integer, JsonValue> selected = new LinkedHashMap<>();
            for (JsonValue value : matches) {
                selectValues(leg, value, match -> {
                    matchListener.accept(match);
                    selected.putIfAbsent(match.getOffset(), match);
                });
            }
            matches = selected.values();
        }
        return matches;
    }

    private void selectValues(Leg leg, JsonValue value, Consumer<JsonValue> output) {
        switch (leg) {
            case Member(JsonValue key) -> value.findMember(key).ifPresent(output);
            case Wildcard(JsonValue.Kind kind) -> {
                if (value.getKind() == kind) {
                    value.listChildren().forEach(output);
                }
            }
            case Elements elements -> selectElements(elements, value).forEach(output);
            case Descendants() -> {
                output.accept(value);
                for (Iterator<JsonValue> children = value.listChildren().iterator(); children.hasNext(); ) {
                    selectValues(leg, children.next(), output);
                }
            }
        }
    }

    private Stream<JsonValue> selectElements(Elements leg, JsonValue value) {
        boolean isArray = value.getKind() == JsonValue.Kind.ARRAY;
        if (!isArray && !wrapsValues) {
            return Stream.empty();
        }
        long count = isArray ? value.listChildren().count() : 1;
        long firstIndex = leg.firstIndex < 0 ? Math.max(count + leg.firstIndex, 0) : leg.firstIndex;
        long lastIndex = leg.lastIndex < 0 ? count + leg.lastIndex : leg.lastIndex;
        return (isArray ? value.listChildren() : Stream.of(value))
                .limit(Math.max(lastIndex + 1, 0))
                .skip(firstIndex);
    }
}
