/** Runs sample writes on a replica, so that its write path is compiled before a promotion. */
@NullMarked
package io.quorate.node.warmup;

import org.jspecify.annotations.NullMarked;
