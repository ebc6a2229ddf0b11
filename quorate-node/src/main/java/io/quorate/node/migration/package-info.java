/**
 * Runs DDL and migrations on a node: submission, progress reports, the primary's decisions and the admin operations.
 */
@NullMarked
package io.quorate.node.migration;

import org.jspecify.annotations.NullMarked;
