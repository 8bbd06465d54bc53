/** The interfaces of the replicated file store and of local scratch space. Depends on runtime. */
package io.froe.runtime.filestore;
