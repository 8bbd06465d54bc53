/** Settings, time, randomness and executors. Depends on no other Froe package. */
package io.froe.runtime;
