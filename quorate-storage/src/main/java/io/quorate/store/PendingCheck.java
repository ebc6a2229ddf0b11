package io.quorate.store;

import io.quorate.schema.TableDefinition;
import java.util.List;
import java.util.function.Predicate;

/**
 * The check that a read view must pass before it reads the shadow table {@code target}. Only a transaction that spans
 * the cut-over runs it, so apply does not wait for its reads.
 *
 * @param keyspaces what {@code isValid} reads; the view keeps them readable
 * @param isValid thread-safe
 */
public record PendingCheck(TableDefinition target, List<Keyspace> keyspaces, Predicate<ReadView> isValid) {}
