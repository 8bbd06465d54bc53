/** Collects a server's evidence for the coordinator's view of health, and applies its verdicts. */
package io.froe.server.health;
