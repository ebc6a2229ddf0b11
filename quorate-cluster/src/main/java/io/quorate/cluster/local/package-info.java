/** Launches the processes of a cluster on one machine. */
@NullMarked
package io.quorate.cluster.local;

import org.jspecify.annotations.NullMarked;
