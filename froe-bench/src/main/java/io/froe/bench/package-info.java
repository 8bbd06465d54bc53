/** The {@code bench} command. Depends on its subpackages. */
package io.froe.bench;
