/** The coordinator's periodic observations of groups and rollouts. */
@NullMarked
package io.quorate.coordinator.monitor;

import org.jspecify.annotations.NullMarked;
