package io.quorate.migration.shadow;

import io.quorate.schema.TableDefinition;
import java.time.ZoneId;

/**
 * The replicated inputs of a build, equal on every node.
 *
 * @param migrationId unique in the group and never reused, also for a retry
 * @param target every index whose keyspace id is not in {@code source} is built
 * @param zone the time zone of conversions to and from TIMESTAMP
 */
public record ShadowPlan(long migrationId, TableDefinition source, TableDefinition target, ZoneId zone) {}
