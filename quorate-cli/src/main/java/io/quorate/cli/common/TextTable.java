package io.quorate.cli.common;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A plain-text table. Columns that hold numbers are right-aligned, and a null cell is printed as {@code unknown}. */
public final class TextTable {
    private final List<String[]> rows = new ArrayList<>();
    private final int[] widths;
    private final boolean[] numeric;

    public TextTable(String... headers) {
        widths = new int[headers.length];
        numeric = new boolean[headers.length];
        addRow((Object[]) headers);
    }

    public void addRow(@Nullable Object... cells) {
        String[] row = new String[widths.length];
        for (int column = 0; column < row.length; column++) {
            row[column] = TextFormat.formatValue(cells[column]).replace('\n', ' ');
            widths[column] = Math.max(widths[column], row[column].length());
            numeric[column] |= cells[column] instanceof Number;
        }
        rows.add(row);
    }

    /** Returns the header and rows, each followed by a line break. */
    @Override
    public String toString() {
        return rows.stream().map(this::formatRow).collect(Collectors.joining());
    }

    private String formatRow(String[] row) {
        StringJoiner line = new StringJoiner("  ");
        for (int column = 0; column < row.length; column++) {
            String padding = " ".repeat(widths[column] - row[column].length());
            line.add(numeric[column] ? padding + row[column] : row[column] + padding);
        }
        return line.toString().stripTrailing() + "\n";
    }
}
