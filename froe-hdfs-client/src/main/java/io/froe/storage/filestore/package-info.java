/**
 * The DataNodes' extension protocol, whose class cannot move: its name is on the wire, and Hadoop's
 * service authorization loads the class by that name.
 */
package io.froe.storage.filestore;
