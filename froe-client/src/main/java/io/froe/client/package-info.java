/** The entry points of Froe's Java client. Depends on its subpackages, protocol and transport. */
package io.froe.client;
