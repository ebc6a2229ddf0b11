/** The control of a running statement: blocking, cancellation and memory accounting. */
@NullMarked
package io.quorate.sql.runtime;

import org.jspecify.annotations.NullMarked;
