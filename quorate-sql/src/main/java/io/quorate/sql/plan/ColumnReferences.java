package io.quorate.sql.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns that planning has bound so far, in order, from which it learns what an expression or a query reads. */
public final class ColumnReferences {
    /** A column of the scope that {@code depth} queries enclose. */
    record Reference(int depth, int position) {}

    private final List<Reference> references = new ArrayList<>();
    private int slotCount;

    /** Returns a new argument for {@link ExecutionContext#setOuterRow}. */
    int allocateSlot() {
        return slotCount++;
    }

    int getMark() {
        return references.size();
    }

    void addReference(Reference reference) {
        references.add(reference);
    }

    /** Returns a view of the references since {@link #getMark} returned {@code mark}. */
    List<Reference> listReferences(int mark) {
        return references.subList(mark, references.size());
    }

    /** Drops the references of a finished query since {@code mark}, and returns those to the scopes that enclose it. */
    List<Reference> retainOuterReferences(int mark, @Nullable Scope outerScope) {
        List<Reference> outer = listReferences(mark).stream()
                .filter(reference -> outerScope != null && reference.depth() <= outerScope.getDepth())
                .distinct()
                .toList();
        listReferences(mark).clear();
        references.addAll(outer);
        return outer;
    }
}
