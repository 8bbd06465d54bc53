/**
 * The checks that keep a delayed write from replacing or undoing a later one.
 * docs/internals/late-requests.md has the protocol, and model/write_order.pml its model.
 */
package io.froe.storage.range.admission;
