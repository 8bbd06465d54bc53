/** What the replicas and the clients of log segments share. */
package io.froe.logservice;
