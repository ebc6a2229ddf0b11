/** The base classes, prompts and output formats that the commands share. */
@NullMarked
package io.quorate.cli.common;

import org.jspecify.annotations.NullMarked;
