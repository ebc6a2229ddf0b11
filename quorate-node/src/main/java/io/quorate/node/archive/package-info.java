/** The part of the archive that runs in a node: its settings, the upload of the log and of base backups, and the load of a restored table. */
@NullMarked
package io.quorate.node.archive;

import org.jspecify.annotations.NullMarked;
