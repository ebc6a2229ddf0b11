/** Rules and utilities that every module may use: majorities, deadlines, futures, files, byte buffers and errors. */
@NullMarked
package io.quorate.base;

import org.jspecify.annotations.NullMarked;
