/** The measurement of a node's request rates and latencies. */
@NullMarked
package io.quorate.node.metrics;

import org.jspecify.annotations.NullMarked;
