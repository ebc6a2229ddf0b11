/** The interfaces between the SQL engine, its clients and the node that replicates its writes. */
@NullMarked
package io.quorate.sql;

import org.jspecify.annotations.NullMarked;
