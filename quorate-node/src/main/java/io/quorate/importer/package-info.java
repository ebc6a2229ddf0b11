/** Imports a database from a running MySQL server. The primary does the work, and the log carries the rows and the progress. */
@NullMarked
package io.quorate.importer;

import org.jspecify.annotations.NullMarked;
