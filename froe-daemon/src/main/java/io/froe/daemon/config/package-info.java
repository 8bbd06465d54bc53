/** The catalog of all settings, configuration files and roles. Depends on the runtime. */
package io.froe.daemon.config;
