/** The client and the commands of the admin service. Depends on command and the transport. */
package io.froe.cli.admin;
