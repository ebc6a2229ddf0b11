/** The interfaces between the SQL engine, its clients and the node. */
@NullMarked
package io.quorate.sql.api;

import org.jspecify.annotations.NullMarked;
