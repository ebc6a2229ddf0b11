package io.quorate.sql.metadata;

import static java.util.Objects.requireNonNull;

import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.sql.api.ResultColumn;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;

/** The columns of the system tables and SHOW statements, loaded from the resources of this package. */
final class SystemTables {
    /** A system table, named {@code database.table} in lower case. */
    record SystemTable(String name, List<ResultColumn> columns) {
        List<String> listColumnNames() {
            return columns.stream().map(ResultColumn::name).toList();
        }
    }

    /** The result of a SHOW statement: the columns {@code sourceNames} of {@code source}, with other names. */
    record Projection(SystemTable source, List<String> sourceNames, List<ResultColumn> columns) {}

    private static final Map<String, ColumnType> TYPES = Map.of(
            "", ColumnType.ofVarchar(255, Collation.UTF8MB3_GENERAL_CI),
            "name", ColumnType.ofVarchar(64, Collation.UTF8MB3_BIN),
            "text", ColumnType.of(TypeKind.MEDIUMTEXT),
            "integer", ColumnType.BIGINT,
            "unsigned", ColumnType.BIGINT_UNSIGNED,
            "datetime", ColumnType.of(TypeKind.DATETIME));

    private static final Map<String, List<String>> TABLES = loadLists("tables.properties");
    private static final Map<String, List<String>> PROJECTIONS = loadLists("show.properties");

    private SystemTables() {}

    /** Returns the qualified names of all system tables, sorted. */
    static Set<String> listNames() {
        return TABLES.keySet();
    }

    static Optional<SystemTable> findTable(String qualifiedName) {
        String name = qualifiedName.toLowerCase(Locale.ROOT);
        return Optional.ofNullable(TABLES.get(name))
                .map(columns -> new SystemTable(
                        name, columns.stream().map(SystemTables::parseColumn).toList()));
    }

    static Projection getProjection(String statementName) {
        List<String> definition = requireNonNull(PROJECTIONS.get(statementName), statementName);
        SystemTable source = findTable(definition.getFirst()).orElseThrow();
        List<String> sourceNames = new ArrayList<>();
        List<ResultColumn> columns = new ArrayList<>();
        for (String column : definition.subList(1, definition.size())) {
            List<String> names = List.of(column.split(":"));
            String sourceName = names.getLast().toUpperCase(Locale.ROOT);
            sourceNames.add(sourceName);
            columns.add(source.columns()
                    .get(source.listColumnNames().indexOf(sourceName))
                    .withName(names.getFirst()));
        }
        return new Projection(source, sourceNames, columns);
    }

    private static ResultColumn parseColumn(String definition) {
        String[] parts = (definition + ":").split(":", -1);
        boolean nullable = !parts[1].equals("name") || parts[0].startsWith("REFERENCED_");
        return new ResultColumn(parts[0], requireNonNull(TYPES.get(parts[1]), definition), nullable, null);
    }

    private static Map<String, List<String>> loadLists(String resourceName) {
        Properties properties = new Properties();
        try (InputStream input = SystemTables.class.getResourceAsStream(resourceName)) {
            properties.load(input);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read resource " + resourceName, e);
        }
        Map<String, List<String>> lists = new TreeMap<>();
        properties.forEach((key, value) ->
                lists.put(key.toString(), List.of(value.toString().split(",\\s*"))));
        return Collections.unmodifiableMap(lists);
    }
}
