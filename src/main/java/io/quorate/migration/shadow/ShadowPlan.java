package io.quorate.migration.shadow;

import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.codec.ValueChange;
import java.time.ZoneId;

/**
 * The replicated inputs of a build, equal on every node.
 *
 * @param migrationId unique in the group and never reused, also for a retry
 * @param target every index whose keyspace id is not in {@code source} is built
 * @param zone the time zone of conversions to and from TIMESTAMP
 * @param requiresExactValues whether a row does not fit if its conversion would change a value
 */
public record ShadowPlan(
        long migrationId,
        TableDefinition source,
        TableDefinition target,
        ZoneId zone,
        boolean requiresExactValues,
        ConversionVersion conversionVersion) {
    public ShadowPlan(long migrationId, TableDefinition source, TableDefinition target, ZoneId zone) {
        this(migrationId, source, target, zone, false, ConversionVersion.LATEST);
    }

    public RowConverter createConverter() {
        return new RowConverter(
                source, target, zone, conversionVersion, requiresExactValues ? ShadowPlan::rejectChange : null);
    }

    /** Returns whether a node of an earlier release may build this plan too, but with other parts. */
    boolean differsInEarlierReleases() {
        return !conversionVersion.isAtLeast(ConversionVersion.V3) && new TableChange(source, target).needsVersion3();
    }

    private static void rejectChange(ValueChange change) {
        throw change.createError();
    }
}
