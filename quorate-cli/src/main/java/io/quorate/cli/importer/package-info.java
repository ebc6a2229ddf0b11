/** The commands that import a database from MySQL. */
@NullMarked
package io.quorate.cli.importer;

import org.jspecify.annotations.NullMarked;
