/** The router: stable write and read addresses that hide failovers from applications. */
@NullMarked
package io.quorate.router;

import org.jspecify.annotations.NullMarked;
