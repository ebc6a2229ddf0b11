package io.quorate.sql;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogChange;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The database of the coordinators' rollouts. Coordinators execute its rows in every group, so only their own account may
 * change it. The checks throw error 1044.
 */
public final class InternalDatabase {
    public static final String NAME = "quorate_coordinator";

    /** The account of coordinators, whose password is the admin token. It cannot be changed or removed. */
    public static final String OWNER = "quorate_internal";

    private InternalDatabase() {}

    /** Throws if {@code database} is the internal one and {@code session} is not that of its owner. */
    public static void checkWriteAccess(String database, SessionOptions session) {
        if (!session.user().equals(OWNER)) {
            checkUserDatabase(database);
        }
    }

    /** Applies {@link #checkWriteAccess} to each database that {@code changes} affect in {@code catalog}. */
    public static void checkCatalogChanges(List<CatalogChange> changes, Catalog catalog, SessionOptions session) {
        for (CatalogChange change : changes) {
            Stream<String> sources = change.listAffectedTableIds(catalog).stream()
                    .map(catalog::findTable)
                    .filter(Objects::nonNull)
                    .map(TableDefinition::database);
            Stream.concat(sources, listTargetDatabases(change))
                    .forEach(database -> checkWriteAccess(database, session));
        }
    }

    /** Guards migrations and exclusive table locks, which no account needs in the internal database. */
    public static void checkUserDatabase(String database) {
        if (database.equals(NAME)) {
            throw new SqlException(
                    ErrorCode.DATABASE_ACCESS_DENIED,
                    "Access denied to database '" + NAME + "': only coordinators change it; use 'quorate migration'");
        }
    }

    private static Stream<String> listTargetDatabases(CatalogChange change) {
        return switch (change) {
            case CatalogChange.CreateDatabase create ->
                Stream.of(create.database().name());
            case CatalogChange.AlterDatabase alter -> Stream.of(alter.database().name());
            case CatalogChange.DropDatabase drop -> Stream.of(drop.name());
            case CatalogChange.CreateTable create -> Stream.of(create.table().database());
            case CatalogChange.RenameTable rename -> Stream.of(rename.database());
            case CatalogChange.DropTable _, CatalogChange.TruncateTable _ -> Stream.empty();
        };
    }
}
