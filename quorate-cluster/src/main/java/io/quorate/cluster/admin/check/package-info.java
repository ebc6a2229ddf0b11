/** The admin API of the consistency check, and the state of one pass over a group's data. */
@NullMarked
package io.quorate.cluster.admin.check;

import org.jspecify.annotations.NullMarked;
