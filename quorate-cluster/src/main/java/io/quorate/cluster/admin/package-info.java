/** The admin API: its endpoints, JSON records and client. */
@NullMarked
package io.quorate.cluster.admin;

import org.jspecify.annotations.NullMarked;
