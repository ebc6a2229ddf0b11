/** The benchmarks: the main job, steady load, highest rates, failover gaps, fleet load and the demo. */
@NullMarked
package io.quorate.workload.bench;

import org.jspecify.annotations.NullMarked;
