/** Stores named objects in a directory or in S3-compatible storage. */
@NullMarked
package io.quorate.node.archive.storage;

import org.jspecify.annotations.NullMarked;
