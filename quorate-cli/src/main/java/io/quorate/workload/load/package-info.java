/** The open-loop load on the benchmark table, and what it records: latencies, apply lag, layouts and wrong answers. */
@NullMarked
package io.quorate.workload.load;

import org.jspecify.annotations.NullMarked;
