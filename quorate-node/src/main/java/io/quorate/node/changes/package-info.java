/** Decodes committed log entries into the changes of rows and tables that they made. */
@NullMarked
package io.quorate.node.changes;

import org.jspecify.annotations.NullMarked;
