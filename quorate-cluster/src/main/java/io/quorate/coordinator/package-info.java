/** The coordinator process, which monitors all groups, balances their primaries and runs rollouts. */
@NullMarked
package io.quorate.coordinator;

import org.jspecify.annotations.NullMarked;
