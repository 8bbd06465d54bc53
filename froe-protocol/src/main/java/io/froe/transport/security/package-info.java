/** TLS, authentication and the role that each call needs. Depends on runtime and protocol. */
package io.froe.transport.security;
