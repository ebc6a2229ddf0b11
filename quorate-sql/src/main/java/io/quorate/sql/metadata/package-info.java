/** SHOW statements and the tables of information_schema and performance_schema. */
@NullMarked
package io.quorate.sql.metadata;

import org.jspecify.annotations.NullMarked;
