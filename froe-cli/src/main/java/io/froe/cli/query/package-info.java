/** {@code froe query}, and its output formats. */
package io.froe.cli.query;
