/** The options, limits and control of a running statement: blocking, cancellation and memory accounting. */
@NullMarked
package io.quorate.language.runtime;

import org.jspecify.annotations.NullMarked;
