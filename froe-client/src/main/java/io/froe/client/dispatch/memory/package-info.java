/** The admission of queued and unanswered requests to a bounded buffer. */
package io.froe.client.dispatch.memory;
