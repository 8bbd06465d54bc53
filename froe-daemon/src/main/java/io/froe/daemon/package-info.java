/** Runs one role in this process. Depends on config, lock, the server and the coordinator. */
package io.froe.daemon;
