package io.quorate.migration.cutover;

import io.quorate.base.OperationException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * When the primary builds a large table, and whether it hands its role to a ready replica (journal/build-order.md).
 *
 * <p>The orders with a switchover spare the primary's writes the cost of a build. They are off by default, because a
 * switchover closes direct connections and aborts long transactions. Use one if all clients connect through routers and
 * the primary has no spare processors.
 */
public enum BuildOrder {
    /** Every node builds from the start. Only a primary that is far behind a ready majority is replaced. */
    ALL_NODES,

    /** Every node builds from the start, and the first ready replica replaces a primary that is not nearly ready. */
    EARLY_SWITCHOVER,

    /** The primary does not build while the replicas can form a ready majority, and the first ready one replaces it. */
    REPLICAS_FIRST;

    /** The system property that selects the order for the migrations that a node leads. */
    public static final String PROPERTY = "quorate.build.order";

    /** Throws {@link OperationException} unless {@code name} is that of a constant, in any case. */
    public static BuildOrder parseName(String name) {
        return Stream.of(values())
                .filter(order -> order.name().equalsIgnoreCase(name))
                .findAny()
                .orElseThrow(() -> OperationException.ofFailure("invalid %s=%s, expected one of %s"
                        .formatted(PROPERTY, name, List.of(values()).toString().toLowerCase(Locale.ROOT))));
    }
}
