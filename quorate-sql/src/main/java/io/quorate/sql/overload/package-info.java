/** Admission control: which statements an overloaded node refuses, and the order in which bulk statements run. */
@NullMarked
package io.quorate.sql.overload;

import org.jspecify.annotations.NullMarked;
