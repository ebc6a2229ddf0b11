/** The data directory of a node, its ownership, and the opening of its log and store. */
@NullMarked
package io.quorate.node.storage;

import org.jspecify.annotations.NullMarked;
