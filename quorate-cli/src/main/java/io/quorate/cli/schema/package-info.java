/** The {@code schema} commands, which examine SQL files without a cluster. */
@NullMarked
package io.quorate.cli.schema;

import org.jspecify.annotations.NullMarked;
