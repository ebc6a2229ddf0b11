/** The fault benchmark: clients that record a history while migrations run and faults are injected. */
@NullMarked
package io.quorate.workload.faults;

import org.jspecify.annotations.NullMarked;
