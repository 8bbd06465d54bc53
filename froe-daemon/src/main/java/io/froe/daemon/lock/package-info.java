/** The lock service on ZooKeeper. Depends on config and the transport. */
package io.froe.daemon.lock;
