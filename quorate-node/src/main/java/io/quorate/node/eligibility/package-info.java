/** Decides whether this node serves reads, may be promoted and may be copied. */
@NullMarked
package io.quorate.node.eligibility;

import org.jspecify.annotations.NullMarked;
