/** The formats of log entry payloads. */
@NullMarked
package io.quorate.store.payload;

import org.jspecify.annotations.NullMarked;
