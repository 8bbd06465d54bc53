# On a slow link, a scan made the writes of its connection time out

**Found by.** A lead of an independent test, shown on real processes.

**Symptom.** At 2 Mbit/s through HAProxy, writes beside a scan exceeded their timeout of 20 s. So did one of two on 6caa28a3.

**Cause.** Linux grows socket buffers to megabytes, and the scan filled those of the server and of HAProxy. The write's pings and its response each waited behind them.

**Fix.** A server's socket takes 128 KiB of unsent bytes (`TCP_NOTSENT_LOWAT`), which does not limit the bytes in flight. HAProxy 2.6 has no such option, so `deploy/haproxy.cfg` sets the sizes of its two buffers. The same writes then took 5 to 7 s, and 1.3 to 2.1 s instead of 2.9 to 4.7 s without HAProxy.

**Test.** `GrpcTransportTest.queuesFewBytesOfAScanInTheSocketOfASlowClient` covers the server.

**Cost.** Reasoned: through HAProxy, a connection receives about 256 KB for each round trip, which is 250 MB/s at 1 ms and 5 MB/s at 50 ms. A slow scan counts in `unsent-pages` earlier.
