/**
 * The data path of log recovery: a worker cuts a span of a sealed log into pieces, one for each
 * range epoch, and the new owner of a range turns its pieces into sorted runs and proves that no
 * edit is missing. Depends on the log reader, edits, cells, tokens, SSTables and the range's
 * recovery types. It knows nothing of the network.
 */
package io.froe.storage.logsplit;
