/** Column types, table definitions, error codes and the byte buffers that every format shares. */
@NullMarked
package io.quorate.schema;

import org.jspecify.annotations.NullMarked;
