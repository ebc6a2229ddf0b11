/** Raises the group version once every member supports it. */
@NullMarked
package io.quorate.node.version;

import org.jspecify.annotations.NullMarked;
