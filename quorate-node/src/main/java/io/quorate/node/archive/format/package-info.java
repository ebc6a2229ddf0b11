/** The objects of an archive: their names, encryption and content, and the points in time that they can restore. */
@NullMarked
package io.quorate.node.archive.format;

import org.jspecify.annotations.NullMarked;
