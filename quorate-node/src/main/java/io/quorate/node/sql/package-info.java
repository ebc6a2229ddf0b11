/** The node's SQL listener, which connects clients and routers to the SQL engine. */
@NullMarked
package io.quorate.node.sql;

import org.jspecify.annotations.NullMarked;
