/**
 * Idempotency tokens, and the per-range record of the tokens that were applied. Depends on no other
 * storage package.
 */
package io.froe.storage.token;
