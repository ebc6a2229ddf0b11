/** The plans of INSERT, REPLACE, UPDATE and DELETE. */
@NullMarked
package io.quorate.sql.write;

import org.jspecify.annotations.NullMarked;
