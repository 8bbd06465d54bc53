# A client without any credential took all calls of a TLS server

**Found by.** The independent stress test.

**Symptom.** One connection opened 32,768 health watches. Every valid write then failed, and the coordinator evicted the server.

**Cause.** All callers shared one limit of open calls, other nodes' pings included. On the piece port and the HTTP port, a connection likewise took one of a few threads before it was authenticated.

**Fix.** `AnonymousConnections` gives each port a share for connections without a role. Above it, the host with the largest share loses its oldest connection; refusing new ones would exclude valid callers, which also start without a role. On the gRPC port, `AnonymousCallLimiter` counts HTTP/2 streams instead of calls, because a refused call keeps its stream until the client ends it. Calls between nodes are exempt from the limit of open calls.

**Test.** `TransportSecurityTest` (`limitsTheOpenCallsOnlyOfAConnectionWithoutARole`, `servesBulkStreamsBesideMoreIdleConnectionsThanItHasThreads`), `HttpEndpointsTest` and `AnonymousConnectionsTest`.

**Cost.** Reasoned: a client with a wrong token and over 128 concurrent calls can get `UNAVAILABLE` instead of `UNAUTHENTICATED`. The CPU time of handshakes has no limit.
