package io.quorate.importer;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.commit.CommitService;
import io.quorate.store.Store;
import java.util.List;

/** What imports use of their node. */
public record ImportHost(String group, Store store, CommitService commits, MigrationAccess migrations) {
    /** Starts the ids of the migrations that may change the tables of an import. Operators cannot choose such an id. */
    public static final String MIGRATION_ID_PREFIX = "import:";

    /** The migrations of the group, on its primary. The methods block until their entry is applied. */
    public interface MigrationAccess {
        /** Submits {@code statement} with a postponed cut-over. */
        void submitMigration(long epoch, String id, String database, String statement);

        void controlMigration(long epoch, String id, MigrationApi.Action action);

        GroupMigration showMigration(String id);

        List<String> listUnfinishedIds(String database);
    }
}
