/** The admin API of the archive. */
@NullMarked
package io.quorate.cluster.admin.archive;

import org.jspecify.annotations.NullMarked;
