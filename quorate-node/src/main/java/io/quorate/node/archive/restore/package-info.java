/** Restores an archive to a point of its history, in the process of the command. */
@NullMarked
package io.quorate.node.archive.restore;

import org.jspecify.annotations.NullMarked;
