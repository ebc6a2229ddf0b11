/** Column types, table definitions and their changes. */
@NullMarked
package io.quorate.schema;

import org.jspecify.annotations.NullMarked;
