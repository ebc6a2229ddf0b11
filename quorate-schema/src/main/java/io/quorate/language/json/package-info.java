/** Navigation and comparison of JSON documents. */
@NullMarked
package io.quorate.language.json;

import org.jspecify.annotations.NullMarked;
