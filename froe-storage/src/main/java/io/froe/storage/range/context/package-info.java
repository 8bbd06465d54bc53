/** What all ranges of a server share: services, settings, token memory and the tracking of work. */
package io.froe.storage.range.context;
