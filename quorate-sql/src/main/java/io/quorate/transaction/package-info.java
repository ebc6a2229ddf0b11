/** Transactions: row locks, pending images, uniqueness checks, commit and the table write gate. */
@NullMarked
package io.quorate.transaction;

import org.jspecify.annotations.NullMarked;
