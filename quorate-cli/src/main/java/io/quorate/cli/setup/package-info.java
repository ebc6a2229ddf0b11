/** Commands that create clusters and groups and run their processes. */
@NullMarked
package io.quorate.cli.setup;

import org.jspecify.annotations.NullMarked;
