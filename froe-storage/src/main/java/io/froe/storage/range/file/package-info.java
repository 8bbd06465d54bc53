/** References to a range's data files, and the catalog that commits them. */
package io.froe.storage.range.file;
