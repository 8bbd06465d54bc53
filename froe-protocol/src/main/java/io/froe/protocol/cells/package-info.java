/** The compact form in which small cells travel from a client to their server. */
package io.froe.protocol.cells;
