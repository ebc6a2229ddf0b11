/** Bulk reads and writes of a keyspace, independent of table layouts and build phases. */
@NullMarked
package io.quorate.store.bulk;

import org.jspecify.annotations.NullMarked;
