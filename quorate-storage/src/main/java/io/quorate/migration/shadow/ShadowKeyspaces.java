package io.quorate.migration.shadow;

import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.store.CompactionDeferral;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.Store;
import java.util.List;
import java.util.stream.Stream;

/** Holds a reference to every keyspace that a build reads or writes. */
record ShadowKeyspaces(
        Keyspace source, Keyspace delta, Keyspace conflicts, List<Keyspace> parts, List<Keyspace> identicalIndexes)
        implements AutoCloseable {
    /** Opens the keyspaces, and creates the missing ones. */
    static ShadowKeyspaces open(Store store, ShadowLayout layout) {
        ShadowPlan plan = layout.plan();
        List<KeyspaceName> fixedNames = List.of(
                new KeyspaceName.Index(plan.source().primaryKey().keyspaceId()),
                new KeyspaceName.Local(plan.migrationId(), "delta"),
                new KeyspaceName.Local(plan.migrationId(), "conflicts"));
        List<Keyspace> opened = store.openKeyspaces(
                Stream.concat(fixedNames.stream(), layout.parts().stream().map(Part::keyspaceName))
                        .toList());
        List<Keyspace> identicalIndexes = store.openKeyspaces(layout.parts().stream()
                .flatMap(part -> Stream.ofNullable(part.identicalIndex()))
                .toList());
        Stream.concat(opened.stream(), identicalIndexes.stream()).forEach(keyspace -> keyspace.retain());
        return new ShadowKeyspaces(
                opened.get(0),
                opened.get(1),
                opened.get(2),
                opened.subList(fixedNames.size(), opened.size()),
                identicalIndexes);
    }

    Keyspace getKeyspace(Part part) {
        return parts.get(part.number());
    }

    Keyspace getIdenticalIndex(Part part) {
        return identicalIndexes.stream()
                .filter(index -> index.getName().equals(part.identicalIndex()))
                .findFirst()
                .orElseThrow();
    }

    /** Returns all keyspaces but those of the source table. */
    List<Keyspace> listWritten() {
        return Stream.concat(
                        Stream.of(delta, conflicts),
                        parts.stream().filter(keyspace -> !identicalIndexes.contains(keyspace)))
                .toList();
    }

    /**
     * Spares compactions of the keyspaces that no client reads yet and, in a rewrite, of the source's. The delta is left
     * to RocksDB, because the apply thread scans it.
     */
    CompactionDeferral deferCompactions(BuildEnvironment environment) {
        List<Keyspace> sourceKeyspaces = Stream.concat(Stream.of(source), identicalIndexes.stream())
                .distinct()
                .toList();
        Stream<Keyspace> served = environment.layout().rewritesRows() ? sourceKeyspaces.stream() : Stream.empty();
        return CompactionDeferral.start(
                environment.store(),
                sourceKeyspaces,
                Stream.concat(served, parts.stream().filter(listWritten()::contains))
                        .toList());
    }

    @Override
    public void close() {
        Stream.of(List.of(source, delta, conflicts), parts, identicalIndexes)
                .flatMap(List::stream)
                .forEach(keyspace -> keyspace.release());
    }
}
