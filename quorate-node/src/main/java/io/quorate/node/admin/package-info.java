/** The admin API, health checks and metrics of a node. */
@NullMarked
package io.quorate.node.admin;

import org.jspecify.annotations.NullMarked;
