/** The messages between the members of a group, and their wire format. */
@NullMarked
package io.quorate.replication.message;

import org.jspecify.annotations.NullMarked;
