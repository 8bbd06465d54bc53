# A stopping server resets the connections in its accept queue

**Found by.** A review of the promises.

**Symptom.** In a rolling restart, a connection that is opened just as its server closes the port is reset. The load balancer has already connected, so it tries no other server, and the client's call fails before a server has read it.

**Cause.** The kernel completes a handshake before the process accepts the connection, and resets those that are still queued when the port closes. `/ready` does not prevent new connections: a stopping server closes its gRPC port first, and its HTTP port last.

**Open.** No change of the server alone is safe. These are arguments; none was built.

- No call both empties the queue and closes the port, so a last `accept` only narrows the interval.
- If `/ready` failed first, `on-marked-down shutdown-sessions` in `deploy/haproxy.cfg` would [cut all calls in flight](../measurements/deployment-checks.md#rolling-restart), which fails more requests than this bug.
- HAProxy can drain a server whose check returns 404. That needs a new state of `/ready` and a new line in each installed configuration, without which it cuts those calls too.

The `--exec` program of `rolling restart` can drain the server in the load balancer first.

**Test.** `GrpcTransportTest.servesAConnectionThatIsInTheAcceptQueueWhenThePortCloses`, expected to fail, pauses the accepting thread and gets `Connection reset`.
