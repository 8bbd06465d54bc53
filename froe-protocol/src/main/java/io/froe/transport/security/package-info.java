/** The security settings, and the role that each call needs. */
package io.froe.transport.security;
