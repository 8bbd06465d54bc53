/**
 * The administrative calls: tables, status, and an operator's commands. May depend on every other
 * coordinator package; none of those depends on it.
 */
package io.froe.coordinator.admin;
