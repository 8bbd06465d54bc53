/** Fences a log's writer and fixes its content. Depends on every log package but {@code write}. */
package io.froe.log.seal;
