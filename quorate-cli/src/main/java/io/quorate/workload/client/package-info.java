/** JDBC connections to the nodes of a group, discovery of its primary, and classification of write outcomes. */
@NullMarked
package io.quorate.workload.client;

import org.jspecify.annotations.NullMarked;
