package io.quorate.language.json;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** MySQL's order and containment of JSON values. */
public final class JsonComparison {
    private JsonComparison() {}

    public static int compareValues(JsonValue left, JsonValue right) {
        if (left.getKind() != right.getKind()) {
            return left.getKind().compareTo(right.getKind());
        }
        return switch (left.getKind()) {
            case NUMBER ->
                new BigDecimal(left.toText().toString())
                        .compareTo(new BigDecimal(right.toText().toString()));
            case NULL, BOOLEAN, STRING ->
                Arrays.compareUnsigned(
                        left.toUnquotedText().bytes(), right.toUnquotedText().bytes());
            case ARRAY -> compareItems(left, right);
            case OBJECT -> {
                int order =
                        Long.compare(left.listKeys().count(), right.listKeys().count());
                yield order != 0 ? order : compareItems(left, right);
            }
        };
    }

    private static int compareItems(JsonValue left, JsonValue right) {
        Iterator<JsonValue> leftItems = left.listItems().iterator();
        Iterator<JsonValue> rightItems = right.listItems().iterator();
        while (leftItems.hasNext() && rightItems.hasNext()) {
            int order = compareValues(leftItems.next(), rightItems.next());
            if (order != 0) {
                return order;
            }
        }
        return Boolean.compare(leftItems.hasNext(), rightItems.hasNext());
    }

    /** Returns the result of JSON_CONTAINS. {@code scanListener} receives each value before it is read. */
    public static boolean containsValue(JsonValue target, JsonValue candidate, Consumer<JsonValue> scanListener) {
        scanListener.accept(target);
        scanListener.accept(candidate);
        return switch (target.getKind()) {
            case OBJECT ->
                candidate.getKind() == JsonValue.Kind.OBJECT && containsMembers(target, candidate, scanListener);
            case ARRAY -> containsElements(target, candidate, scanListener);
            default -> compareValues(target, candidate) == 0;
        };
    }

    private static boolean containsMembers(JsonValue target, JsonValue candidate, Consumer<JsonValue> scanListener) {
        for (Iterator<JsonValue> items = candidate.listItems().iterator(); items.hasNext(); ) {
            scanListener.accept(target);
            Optional<JsonValue> member = target.findMember(items.next());
            if (member.isEmpty() || !containsValue(member.get(), items.next(), scanListener)) {
                return false;
            }
        }
        return true;
    }

    private static boolean containsElements(JsonValue target, JsonValue candidate, Consumer<JsonValue> scanListener) {
        Iterator<JsonValue> required =
                (candidate.getKind() == JsonValue.Kind.ARRAY ? candidate.listItems() : Stream.of(candidate)).iterator();
        boolean found = true;
        while (found && required.hasNext()) {
            JsonValue expected = required.next();
            found = false;
            for (Iterator<JsonValue> elements = target.listItems().iterator(); !found && elements.hasNext(); ) {

                found = containsValue(elements.next(), expected, scanListener);
            }
        }
        return found;
    }
}
