/** The interface of the lock service. Depends on no other Froe package. */
package io.froe.runtime.lock;
