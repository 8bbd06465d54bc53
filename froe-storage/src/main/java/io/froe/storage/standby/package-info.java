/**
 * A standby's local copy of other servers' unflushed edits: unsorted spool files, and the sorted
 * runs from which a recovered range serves. All of it is soft state.
 */
package io.froe.storage.standby;
