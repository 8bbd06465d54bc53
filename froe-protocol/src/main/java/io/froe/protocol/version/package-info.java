/** Which releases may run together, and what each of them can read. */
package io.froe.protocol.version;
