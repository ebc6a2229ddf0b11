/** A black-box client of a group: load generators, benchmarks, fault schedules and history checkers. */
@NullMarked
package io.quorate.workload;

import org.jspecify.annotations.NullMarked;
