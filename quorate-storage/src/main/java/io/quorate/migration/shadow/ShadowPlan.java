package io.quorate.migration.shadow;

import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowConverter;
import io.quorate.schema.codec.ValueCheck;
import java.time.ZoneId;

/**
 * The replicated inputs of a build, equal on every node.
 *
 * @param migrationId unique in the group and never reused, also for a retry
 * @param target every index whose keyspace id is not in {@code source} is built
 * @param zone the time zone of conversions to and from TIMESTAMP
 * @param validatesRows whether the target keeps the source's rows, each of which must fit it
 */
public record ShadowPlan(
        long migrationId,
        TableDefinition source,
        TableDefinition target,
        ZoneId zone,
        ValueCheck valueCheck,
        ConversionVersion conversionVersion,
        boolean validatesRows) {
    /** Creates the plan of an index build or a rewrite. */
    public ShadowPlan(
            long migrationId,
            TableDefinition source,
            TableDefinition target,
            ZoneId zone,
            ValueCheck valueCheck,
            ConversionVersion conversionVersion) {
        this(migrationId, source, target, zone, valueCheck, conversionVersion, false);
    }

    public RowConverter createConverter() {
        return RowConverter.createChecked(source, target, zone, conversionVersion, valueCheck);
    }

    /** Returns whether no write to the source can cause a conflict, so that a ready build stays ready. */
    public boolean isConflictFree() {
        return conversionVersion.isAtLeast(ConversionVersion.V3)
                && (valueCheck == ValueCheck.NONE || valueCheck == ValueCheck.LOSSLESS)
                && new TableChange(source, target).convertsEveryRow()
                && ShadowLayout.fromPlan(this).parts().stream().noneMatch(ShadowLayout.Part::mayHaveDuplicates);
    }

    /** Returns whether a node of an earlier release may build this plan too, but with other parts. */
    boolean differsInEarlierReleases() {
        return !conversionVersion.isAtLeast(ConversionVersion.V3) && new TableChange(source, target).needsVersion3();
    }
}
