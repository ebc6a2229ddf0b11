/** The admin API for imports from MySQL. */
@NullMarked
package io.quorate.cluster.admin.importer;

import org.jspecify.annotations.NullMarked;
