/** Parses DDL statements, derives table definitions from them and submits the changes. */
@NullMarked
package io.quorate.sql.ddl;

import org.jspecify.annotations.NullMarked;
