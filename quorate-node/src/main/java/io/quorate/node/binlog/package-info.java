/** Presents the committed changes as MySQL's binary log (journal/binary-log.md). */
@NullMarked
package io.quorate.node.binlog;

import org.jspecify.annotations.NullMarked;
