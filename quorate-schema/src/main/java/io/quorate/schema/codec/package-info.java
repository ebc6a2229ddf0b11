/** The stored formats of rows and keys, and the conversion of rows between layouts. */
@NullMarked
package io.quorate.schema.codec;

import org.jspecify.annotations.NullMarked;
