/** Operating system facilities that the JDK lacks or leaves incomplete. */
@NullMarked
package io.quorate.platform;

import org.jspecify.annotations.NullMarked;
