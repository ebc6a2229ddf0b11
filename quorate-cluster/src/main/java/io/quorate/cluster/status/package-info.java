/** Turns the reports of nodes into the status, problems and events that commands and the dashboard show. */
@NullMarked
package io.quorate.cluster.status;

import org.jspecify.annotations.NullMarked;
