package io.quorate.importer.source;

import static io.quorate.schema.SqlQuoting.quoteString;

import java.util.List;
import java.util.UUID;

/** Detects that the source of an import is a replica of the target group, as after the way back from an earlier import. */
public final class ReverseReplication {
    private static final int WILD_DO_TABLE_COLUMN = 16;
    private static final int SOURCE_UUID_COLUMN = 40;
    private static final int CHANNEL_NAME_COLUMN = 55;

    private ReverseReplication() {}

    /**
     * Throws {@link ImportException} if a channel of the source, running or not, would repeat the group's changes of
     * {@code database}. Only a filter from the startup options counts, because a restart removes any other.
     *
     * @param groupSources the GTID sources of the group and its ancestors
     */
    public static void checkAbsent(SourceConnection connection, String database, List<UUID> groupSources) {
        if (!new SourceInspector(connection, database).canReadReplicaStatus()) {
            // The inspection reports the missing privilege, together with all other problems.
            return;
        }
        for (List<String> channel : connection.queryRows("SHOW REPLICA STATUS")) {
            String channelName = channel.get(CHANNEL_NAME_COLUMN);
            if (groupSources.stream().anyMatch(source -> source.toString().equals(channel.get(SOURCE_UUID_COLUMN)))
                    && (channel.get(WILD_DO_TABLE_COLUMN).isEmpty()
                            || !excludesDatabase(connection, channelName, database))) {
                throw new ImportException(
                        "the source replicates from this group, so dropping database %s in the group, or cancelling its import, would drop it on the source too; first run STOP REPLICA FOR CHANNEL %2$s; RESET REPLICA ALL FOR CHANNEL %2$s there"
                                .formatted(database, quoteString(channelName)));
            }
        }
    }

    private static boolean excludesDatabase(SourceConnection connection, String channelName, String database) {
        List<String> patterns = connection.queryRows("""
                SELECT FILTER_RULE FROM performance_schema.replication_applier_filters
                WHERE CHANNEL_NAME = %s AND FILTER_NAME = 'REPLICATE_WILD_DO_TABLE' AND CONFIGURED_BY LIKE 'STARTUP%%'
                """.formatted(quoteString(channelName))).stream()
                .flatMap(row -> List.of(row.getFirst().split(",", -1)).stream())
                .toList();
        return !patterns.isEmpty()
                && patterns.stream()
                        .allMatch(pattern -> pattern.contains(".")
                                && connection
                                        .queryRows(
                                                "SELECT 1 FROM DUAL WHERE LOWER(%s) LIKE LOWER(SUBSTRING_INDEX(%s, '.', 1))"
                                                        .formatted(quoteString(database), quoteString(pattern)))
                                        .isEmpty());
    }
}
