/** The log service of one DataNode: its replicas of segments, and the requests for them. */
package io.froe.logservice.replica;
