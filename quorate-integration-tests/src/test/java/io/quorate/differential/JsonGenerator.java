package io.quorate.differential;

import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates JSON documents, and expressions over the columns {@code j} and {@code k}, which hold documents. */
record JsonGenerator(Random random) {
    private static final Pattern OPERAND = Pattern.compile("<(\\w+)>");

    private static final Map<String, String> ALTERNATIVES = Map.ofEntries(
            Map.entry("key", "\"a\"; \"b\"; \"a\"; \"c d\"; \"é\""),
            Map.entry("scalar", """
            null; true; false; 0; 1; -3; 2.5; 1.0; -0.5; 1e-7; 12345.678; 5000000000; "1"; "-2.50"; "7x"; "a"; "A"; \
            "é\\\\n"; "[,\\\\""; "2020-02-29"; "2020-02-29 10:11:12\""""),
            Map.entry("value", "<scalar>; <scalar>; <scalar>; <scalar>; <scalar>; []; {}; <container>; <container>"),
            Map.entry(
                    "container",
                    "[<value>]; [<value>, <value>,<value>]; {<key>: <value>}; {<key>:<value>, <key>: <value>}"),
            Map.entry(
                    "leg",
                    ".a; .a; .b; .\"c d\"; .é; [0]; [1]; [last]; [last-1]; [*]; .*; [0 to 1]; [1 to last]; **.a; **[0]"),
            Map.entry("path", "'$'; '$<leg>'; '$<leg>'; '$<leg><leg>'; '$<leg><leg><leg>'"),
            Map.entry("json", """
            j; k; j-><path>; k-><path>; j-><path>; k-><path>; \
                    JSON_EXTRACT(<json>, <path>, <path>); JSON_EXTRACT('<container>', <path>); \
            CAST('<value>' AS JSON); JSON_KEYS(<json>); COALESCE(<json>, <json>); IF(id % 2, <json>, NULL)"""),
            Map.entry("text", """
            j->><path>; JSON_UNQUOTE(<json>); JSON_TYPE(<json>); JSON_VALUE(<json>, <path>); JSON_QUOTE(<text>); \
            CAST(<json> AS CHAR); CONCAT(<json>, 'a'); 'a'; '1'; 'A '"""),
            Map.entry("operand", "<json>; <json>; <text>; 1; 2.50; 1e0; id; TRUE; (id > 3); NULL"),
            Map.entry("comparison", "=; !=; <; >=; <=>"),
            Map.entry("type", "SIGNED; UNSIGNED; DECIMAL(6,1); DOUBLE; CHAR(3); JSON"),
            Map.entry("expression", """
            <json>; <json>; <text>; <json> <comparison> <operand>; <operand> <comparison> <json>; \
            <text> <comparison> <text>; <json> IN (<operand>, <operand>); <operand> NOT IN (<json>, <operand>); \
            JSON_LENGTH(<json>); JSON_LENGTH(<json>, <path>); JSON_DEPTH(<json>); JSON_KEYS(<json>, <path>); \
            JSON_VALID(<text>); JSON_UNQUOTE(<text>); JSON_CONTAINS(<json>, <json>); JSON_CONTAINS(j, '<value>', <path>); \
            JSON_CONTAINS_PATH(<json>, 'one', <path>, <path>); JSON_CONTAINS_PATH(<json>, 'all', <path>, <path>); \
            CAST(<json> AS <type>); JSON_VALUE(<json>, <path> RETURNING <type>); <json> * 2; FLOOR(<json>); -<json>; \
            <text> + 1; <json> LIKE '%a%'"""));

    String generateDocument() {
        return expandCategory(random.nextBoolean() ? "value" : "container");
    }

    String generateExpression() {
        return expandCategory("expression");
    }

    String generateJsonExpression() {
        return expandCategory("json");
    }

    private String expandCategory(String category) {
        String[] templates = ALTERNATIVES.get(category).split("; ", -1);
        return OPERAND.matcher(templates[random.nextInt(templates.length)])
                .replaceAll(operand -> Matcher.quoteReplacement(expandCategory(operand.group(1))));
    }
}
