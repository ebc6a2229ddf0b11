package io.quorate.migration;

import io.quorate.store.GroupVersion;
import java.util.List;

/** The node on which a {@link MigrationStateMachine} runs. The changes for one entry take effect atomically. */
public interface MigrationEnvironment {
    /** Returns the layout version of a table, or 0 if it does not exist. */
    long getLayoutVersion(long tableId);

    GroupVersion getGroupVersion();

    /** Returns the ids of the children whose definitions the cut-over of {@code plan} would change. */
    List<Long> listDependentIds(MigrationPlan plan);

    long allocateKeyspaceId();

    void saveMigration(Migration migration);

    /** Stores the position of the row numbering until the migration is saved in another stage than queued. */
    void saveNumberingKey(String id, byte[] nextKey);

    /** Deletes the migration and its rollout revision. */
    void deleteMigration(String id);

    /** Returns the highest revision of rollout {@code id} that was saved, or 0. Call it before changing anything. */
    long loadRolloutRevision(String id);

    void saveRolloutRevision(String id, long revision);

    void openBuild(Migration migration, Stage.Running stage);

    void setControls(Stage.Running stage, Controls controls);

    /** Returns whether this node's build allows it to apply the committed cut-over at {@code index} now. */
    boolean prepareCutOver(Stage.Running stage, long index);

    /**
     * Makes the target the table's definition, ends the build, and returns the new schema version. Throws
     * {@code SqlException}, on every node alike and without changes, if the catalog cannot hold the target.
     */
    long cutOver(Migration migration, Stage.Running stage);

    void discardBuild(Stage.Running stage);
}
