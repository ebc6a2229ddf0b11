/** Reads the definitions, rows and binary log of a MySQL server. */
@NullMarked
package io.quorate.importer.source;

import org.jspecify.annotations.NullMarked;
