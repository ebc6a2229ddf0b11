/** The authenticated HTTP server that every process runs. */
@NullMarked
package io.quorate.cluster.http;

import org.jspecify.annotations.NullMarked;
