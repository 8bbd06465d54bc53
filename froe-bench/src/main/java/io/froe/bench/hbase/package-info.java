/** The HBase client. Loaded with the peer's jars in its own class loader. Depends on driver. */
package io.froe.bench.hbase;
