package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses the names that InnoDB reserves or cannot give to a file, because a MySQL replica would stop at them. */
final class InnodbNames {
    private static final Set<String> SYSTEM_COLUMNS = Set.of("DB_ROW_ID", "DB_TRX_ID", "DB_ROLL_PTR");
    private static final String DOCUMENT_ID_COLUMN = "FTS_DOC_ID";
    private static final String CLUSTERED_INDEX = "GEN_CLUST_INDEX";
    private static final int MAX_FILE_NAME_BYTES = 255;

    // In a file name, MySQL writes these with 1 byte, these letters with 3 bytes, and every other character with 5.
    private static final Pattern PLAIN_CHARACTER = Pattern.compile("\\w");
    private static final Pattern SHORT_LETTER = Pattern.compile(
            "[\\x{C0}-\\x{2AF}\\x{370}-\\x{58F}\\x{1E00}-\\x{1FFF}\\x{2160}-\\x{217F}\\x{24B6}-\\x{24E9}\\x{FF21}-\\x{FF5A}]");

    private InnodbNames() {}

    /** Checks what {@code target} has and {@code source} lacks, so that a table of an earlier release can still be changed. */
    static void checkNewNames(@Nullable TableDefinition source, TableDefinition target) {
        List<String> inheritedNames = source == null ? List.of() : listReservedColumns(source);
        for (String name : listReservedColumns(target)) {
            if (!inheritedNames.contains(name)) {
                throw new SqlException(ErrorCode.INVALID_COLUMN_NAME, "Incorrect column name '" + name + "'");
            }
        }
        if (target.findIndex(CLUSTERED_INDEX).isPresent()
                && (source == null || source.findIndex(CLUSTERED_INDEX).isEmpty())) {
            throw new SqlException(ErrorCode.INVALID_INDEX_NAME, "Incorrect index name '" + CLUSTERED_INDEX + "'");
        }
        if (source == null || !source.name().equals(target.name())) {
            checkTableName(target.name());
        }
    }

    static void checkTableName(String name) {
        checkFileName("table", name, ".ibd");
    }

    static void checkDatabaseName(String name) {
        checkFileName("database", name, "");
    }

    private static List<String> listReservedColumns(TableDefinition table) {
        return table.declaredColumns().stream()
                .filter(InnodbNames::isReserved)
                .map(Column::name)
                .toList();
    }

    private static boolean isReserved(Column column) {
        boolean isDocumentId = column.name().equals(DOCUMENT_ID_COLUMN)
                && column.type().kind() == TypeKind.BIGINT
                && !column.nullable();
        return SYSTEM_COLUMNS.contains(column.name().toUpperCase(Locale.ROOT))
                || (column.name().equalsIgnoreCase(DOCUMENT_ID_COLUMN) && !isDocumentId);
    }

    private static void checkFileName(String objectType, String name, String extension) {
        int byteCount = extension.length()
                + name.chars().map(InnodbNames::countEncodedBytes).sum();
        if (byteCount > MAX_FILE_NAME_BYTES) {
            throw new SqlException(
                    ErrorCode.STORAGE_ERROR,
                    "The %s name '%s' is too long for a file of MySQL: encoded bytes=%d, maximum=%d"
                            .formatted(objectType, name, byteCount, MAX_FILE_NAME_BYTES));
        }
    }

    private static int countEncodedBytes(int character) {
        String text = Character.toString(character);
        if (PLAIN_CHARACTER.matcher(text).matches()) {
            return 1;
        }
        return SHORT_LETTER.matcher(text).matches() ? 3 : 5;
    }
}
