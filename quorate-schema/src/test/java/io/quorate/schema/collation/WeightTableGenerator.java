package io.quorate.schema.collation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/**
 * Writes the resources of {@link WeightTable} from the results of {@code WEIGHT_STRING} on a MySQL server. The weights
 * are part of the stored key format, so run it only to add a collation.
 *
 * <p>Arguments: JDBC URL, output directory, collation names.
 */
public final class WeightTableGenerator {
    private WeightTableGenerator() {}

    public static void main(String[] arguments) throws IOException, SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            for (String name : List.of(arguments).subList(2, arguments.length)) {
                String runs = formatRuns(
                        readWeights(connection, Collation.findByName(name).orElseThrow()));
                try (OutputStream output =
                        new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[1], name + ".txt.gz")))) {
                    output.write(runs.getBytes(UTF_8));
                }
            }
        }
    }

    /** Returns MySQL's weights for each code point of the collation's character set, in code point order. */
    public static Map<Integer, int[]> readWeights(Connection connection, Collation collation) throws SQLException {
        String query = """
                WITH RECURSIVE octets (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM octets WHERE n < 255)
                SELECT n, HEX(WEIGHT_STRING(CONVERT(CONVERT(UNHEX(LPAD(HEX(n), 8, '0')) USING utf32) USING %s) COLLATE %s))
                FROM (SELECT a.n * 65536 + b.n * 256 + c.n AS n FROM octets a, octets b, octets c WHERE a.n <= %d) points
                WHERE n NOT BETWEEN 55296 AND 57343""".formatted(
                        collation.getCharacterSet().getSqlName(),
                        collation.getSqlName(),
                        collation.getCharacterSet() == CharacterSet.UTF8MB4 ? 16 : 0);
        Map<Integer, int[]> weights = new TreeMap<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            while (rows.next()) {
                if (collation.getCharacterSet().containsCodePoint(rows.getInt(1))) {
                    weights.put(rows.getInt(1), parseWeights(rows.getString(2)));
                }
            }
        }
        return weights;
    }

    private static int[] parseWeights(String hex) {
        return IntStream.iterate(0, start -> start < hex.length(), start -> start + 4)
                .map(start -> HexFormat.fromHexDigits(hex, start, Math.min(start + 4, hex.length())))
                .toArray();
    }

    private static String formatRuns(Map<Integer, int[]> weights) {
        List<Integer> codePoints = List.copyOf(weights.keySet());
        StringBuilder output = new StringBuilder();
        int start = 0;
        while (start < codePoints.size()) {
            int constantEnd = findRunEnd(weights, codePoints, start, 0);
            int increasingEnd = findRunEnd(weights, codePoints, start, 1);
            int first = codePoints.get(start);
            IntStream fields = IntStream.concat(
                    IntStream.of(first, increasingEnd > constantEnd ? 1 : 0), Arrays.stream(weights.get(first)));
            output.append(fields.mapToObj(Integer::toHexString).collect(joining(" ", "", "\n")));
            start = Math.max(constantEnd, increasingEnd);
        }
        return output.toString();
    }

    private static int findRunEnd(Map<Integer, int[]> weights, List<Integer> codePoints, int start, int step) {
        int first = codePoints.get(start);
        for (int end = start + 1; end < codePoints.size(); end++) {
            int[] expected = weights.get(first).clone();
            if (expected.length > 0) {
                expected[expected.length - 1] += step * (codePoints.get(end) - first);
            }
            if (!Arrays.equals(expected, weights.get(codePoints.get(end)))) {
                return end;
            }
        }
        return codePoints.size();
    }
}
