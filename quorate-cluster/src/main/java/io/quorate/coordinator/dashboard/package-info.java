/** The read-only web dashboard. */
@NullMarked
package io.quorate.coordinator.dashboard;

import org.jspecify.annotations.NullMarked;
