/** Quorate, a replicated table store. See docs/architecture.md for the responsibility of each package. */
@NullMarked
package io.quorate;

import org.jspecify.annotations.NullMarked;
