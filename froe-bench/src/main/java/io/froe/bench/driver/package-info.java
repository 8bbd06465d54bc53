/** What a benchmark needs from a store. Depends only on the JDK, so class loaders can share it. */
package io.froe.bench.driver;
