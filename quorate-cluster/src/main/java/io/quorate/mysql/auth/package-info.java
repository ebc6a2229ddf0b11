/** The connection phase of the MySQL protocol: greeting, login requests and password proofs. */
@NullMarked
package io.quorate.mysql.auth;

import org.jspecify.annotations.NullMarked;
