/** Threads, sockets and wiring of one group member. */
@NullMarked
package io.quorate.node;

import org.jspecify.annotations.NullMarked;
