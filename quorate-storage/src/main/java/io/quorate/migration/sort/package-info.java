/** External sort of index entries: in-memory sort, run files and their merge. */
@NullMarked
package io.quorate.migration.sort;

import org.jspecify.annotations.NullMarked;
