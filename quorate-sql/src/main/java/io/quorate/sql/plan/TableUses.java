package io.quorate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.quorate.language.syntax.TableReference;
import io.quorate.language.syntax.TableSource;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;

/** Collects the user tables of a statement while it is planned. */
public final class TableUses {
    private final IdentityHashMap<TableSource.Named, TableReference> references = new IdentityHashMap<>(2);
    private final IdentityHashMap<TableSource.Named, TableUse> usesBySource = new IdentityHashMap<>(2);
    private final List<TableUse> uses = new ArrayList<>();

    public TableUses(List<TableReference> statementReferences) {
        statementReferences.forEach(reference -> references.put(reference.source(), reference));
    }

    TableUse addUse(TableSource.Named source, Supplier<TableLayout> resolver) {
        return usesBySource.computeIfAbsent(source, _ -> {
            uses.add(new TableUse(uses.size(), resolver.get(), requireNonNull(references.get(source))));
            return uses.getLast();
        });
    }

    public List<TableUse> listUses() {
        return List.copyOf(uses);
    }
}
