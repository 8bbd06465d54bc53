/** Unflushed samples of rows that are written again and again, as arrays in time order. */
package io.froe.storage.sample;
