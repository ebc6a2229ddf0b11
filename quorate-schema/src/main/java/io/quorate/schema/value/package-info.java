/** SQL values as Java objects, and MySQL's conversions between them. */
@NullMarked
package io.quorate.schema.value;

import org.jspecify.annotations.NullMarked;
