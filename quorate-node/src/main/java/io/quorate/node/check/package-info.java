/** Compares the data of a group's nodes, and quarantines and repairs those that differ. */
@NullMarked
package io.quorate.node.check;

import org.jspecify.annotations.NullMarked;
