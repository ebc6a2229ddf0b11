/** Name resolution and the executable plans of queries. */
@NullMarked
package io.quorate.sql.plan;

import org.jspecify.annotations.NullMarked;
