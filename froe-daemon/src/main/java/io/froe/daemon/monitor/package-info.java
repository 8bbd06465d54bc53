/** The HTTP port of servers and coordinators: metrics, health and the status page. */
package io.froe.daemon.monitor;
