/** Replicates the events that single nodes record, so that a group's history outlives each of them. */
@NullMarked
package io.quorate.node.event;

import org.jspecify.annotations.NullMarked;
