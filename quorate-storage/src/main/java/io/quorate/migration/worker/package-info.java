/** Runs bulk tasks in a child process in Linux's idle class, which the node can do without at any time. */
@NullMarked
package io.quorate.migration.worker;

import org.jspecify.annotations.NullMarked;
