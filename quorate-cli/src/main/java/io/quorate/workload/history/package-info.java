/** A recorded client history and one checker for each promise. The checkers see nothing but the history. */
@NullMarked
package io.quorate.workload.history;

import org.jspecify.annotations.NullMarked;
