/** Commands that inspect a running cluster and move its primaries. */
@NullMarked
package io.quorate.cli.operation;

import org.jspecify.annotations.NullMarked;
