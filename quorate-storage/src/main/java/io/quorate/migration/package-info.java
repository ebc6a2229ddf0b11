/** Online schema changes: their replicated state, this node's builds, and the decision when to cut over. */
@NullMarked
package io.quorate.migration;

import org.jspecify.annotations.NullMarked;
