/** Packets of the MySQL client protocol: framing, field encodings and the generic responses. */
@NullMarked
package io.quorate.mysql;

import org.jspecify.annotations.NullMarked;
