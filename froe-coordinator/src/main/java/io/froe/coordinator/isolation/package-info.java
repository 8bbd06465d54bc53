/** Isolation of the requests and background jobs that were running when successive owners died. */
package io.froe.coordinator.isolation;
