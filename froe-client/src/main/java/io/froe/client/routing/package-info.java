/** The map from row keys to servers, and its retrieval. Depends on protocol and transport. */
package io.froe.client.routing;
