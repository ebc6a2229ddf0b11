/** Measures this node's processor and disk, and acts when they are slower than a peer's. */
@NullMarked
package io.quorate.node.health;

import org.jspecify.annotations.NullMarked;
