/** The cluster file and the types that all processes and commands share. */
@NullMarked
package io.quorate.cluster;

import org.jspecify.annotations.NullMarked;
