/** The benchmark table: its shapes and changes, the expected content of every row, loading and verification. */
@NullMarked
package io.quorate.workload.table;

import org.jspecify.annotations.NullMarked;
