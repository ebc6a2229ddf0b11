/** The endpoints and JSON records that start, control and describe migrations. */
@NullMarked
package io.quorate.cluster.admin.migration;

import org.jspecify.annotations.NullMarked;
