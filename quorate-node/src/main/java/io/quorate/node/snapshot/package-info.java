/** Copies the tables of a peer to a node that the retained log cannot bring up to date. */
@NullMarked
package io.quorate.node.snapshot;

import org.jspecify.annotations.NullMarked;
