/** The immutable catalog of databases and tables, and its changes. */
@NullMarked
package io.quorate.store.catalog;

import org.jspecify.annotations.NullMarked;
