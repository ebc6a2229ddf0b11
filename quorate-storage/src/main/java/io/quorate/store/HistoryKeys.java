package io.quorate.store;

import io.quorate.store.catalog.CatalogTransition.TableLayout;

/** The keys of the replicated records of a {@link LogHistory}. */
final class HistoryKeys {
    /** Covers the retention holds too. */
    static final String PREFIX = "history/";

    static final String START_INDEX = PREFIX + "start-index";

    /** The index of the entry that raised the group to version 5. */
    static final String VERSION_5_INDEX = PREFIX + "version-5-index";

    /** Followed by a log index. The record is empty for a rejected entry, and otherwise its catalog transition. */
    static final String ENTRY_PREFIX = PREFIX + "entry/";

    private static final String DEFINITION_PREFIX = PREFIX + "definition/";

    private HistoryKeys() {}

    static String getEntryKey(long index) {
        return ENTRY_PREFIX + index;
    }

    /** Returns the key of a definition that the catalog no longer has. */
    static String getDefinitionKey(TableLayout layout) {
        return DEFINITION_PREFIX + layout.tableId() + "/" + layout.layoutVersion();
    }
}
