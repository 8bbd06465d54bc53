/** The compression that logs and SSTables share. Depends on no other package of Froe. */
@NullMarked
package io.froe.compression;

import org.jspecify.annotations.NullMarked;
