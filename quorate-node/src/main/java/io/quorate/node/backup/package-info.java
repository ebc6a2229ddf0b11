/** Creates, verifies and restores backups: a node's tables at one log index, with a manifest. */
@NullMarked
package io.quorate.node.backup;

import org.jspecify.annotations.NullMarked;
