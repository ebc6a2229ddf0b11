/** The choice of an index and key ranges for a predicate, and scans of them with and without locks. */
@NullMarked
package io.quorate.sql.access;

import org.jspecify.annotations.NullMarked;
