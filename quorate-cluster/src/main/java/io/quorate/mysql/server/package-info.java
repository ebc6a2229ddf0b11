/** The server side of a client connection, shared by the node and the router. */
@NullMarked
package io.quorate.mysql.server;

import org.jspecify.annotations.NullMarked;
