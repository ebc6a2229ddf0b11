/** The group that a workload runs against: its addresses, admin operations and injected faults. */
@NullMarked
package io.quorate.workload.group;

import org.jspecify.annotations.NullMarked;
