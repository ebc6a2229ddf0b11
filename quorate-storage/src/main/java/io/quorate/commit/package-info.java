/** The interface through which a node's services add entries to the replicated log. */
@NullMarked
package io.quorate.commit;

import org.jspecify.annotations.NullMarked;
