/** Rollouts: one migration across many groups, with state that any coordinator can resume. */
@NullMarked
package io.quorate.coordinator.rollout;

import org.jspecify.annotations.NullMarked;
