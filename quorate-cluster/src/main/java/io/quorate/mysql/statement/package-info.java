/** Statement text, prepared statement parameters and result sets in the MySQL protocol. */
@NullMarked
package io.quorate.mysql.statement;

import org.jspecify.annotations.NullMarked;
