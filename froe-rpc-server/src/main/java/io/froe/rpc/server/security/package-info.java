/** Authenticates callers, and refuses the calls that their roles do not allow. */
package io.froe.rpc.server.security;
