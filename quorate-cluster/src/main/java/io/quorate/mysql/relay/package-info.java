/** The messages with which a router relays client sessions to nodes, inside MySQL packets. */
@NullMarked
package io.quorate.mysql.relay;

import org.jspecify.annotations.NullMarked;
