/** Sessions: the life cycle of a statement, variables, named locks and the statement cache. */
@NullMarked
package io.quorate.sql.session;

import org.jspecify.annotations.NullMarked;
