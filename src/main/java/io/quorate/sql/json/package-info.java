/** Navigation and comparison of JSON documents. */
@NullMarked
package io.quorate.sql.json;

import org.jspecify.annotations.NullMarked;
