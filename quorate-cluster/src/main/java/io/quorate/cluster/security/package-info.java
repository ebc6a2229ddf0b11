/** Generated credentials, the certificate authority and TLS contexts. */
@NullMarked
package io.quorate.cluster.security;

import org.jspecify.annotations.NullMarked;
