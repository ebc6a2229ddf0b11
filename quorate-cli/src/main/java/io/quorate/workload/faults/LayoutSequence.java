package io.quorate.workload.faults;

/** Tracks the layout of the {@link ListTable} through its migrations. Used by one thread. */
final class LayoutSequence {
    private final String migrationIdPrefix = "faults-" + Long.toHexString(System.currentTimeMillis()) + "-";
    private ListLayout current = ListLayout.INITIAL;
    private int lastUsedGeneration;

    ListLayout getCurrent() {
        return current;
    }

    void setCurrent(ListLayout layout) {
        current = layout;
    }

    /** Returns the layout that follows {@code source}. Its generation is new, so no rolled-back layout shares it. */
    ListLayout planSuccessor(ListLayout source, boolean withUniqueReference) {
        ListLayout successor = source.planSuccessor(lastUsedGeneration, withUniqueReference);
        lastUsedGeneration = successor.generation();
        return successor;
    }

    String getMigrationId(ListLayout target) {
        return migrationIdPrefix + target.generation();
    }
}
