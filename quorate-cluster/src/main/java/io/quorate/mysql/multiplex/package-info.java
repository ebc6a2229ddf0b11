/** Carries many flow-controlled byte streams over one connection between a router and a node. */
@NullMarked
package io.quorate.mysql.multiplex;

import org.jspecify.annotations.NullMarked;
