/**
 * The public API of Froe's Java client. Depends on its subpackages, which use only its exception
 * and listener types, and on protocol and transport.
 */
package io.froe.client;
