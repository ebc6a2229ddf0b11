/** The replicated state of one node on RocksDB: log entry payloads, their application, read views and snapshots. */
@NullMarked
package io.quorate.store;

import org.jspecify.annotations.NullMarked;
