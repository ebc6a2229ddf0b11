/** Decides where primaries belong: away from drained nodes, and evenly over zones. */
@NullMarked
package io.quorate.cluster.placement;

import org.jspecify.annotations.NullMarked;
