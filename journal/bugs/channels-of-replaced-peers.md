# A process kept a channel to every endpoint that it had ever called

**Found by.** The independent review of the kinds of defects, by reading.

**Symptom.** 1,000 channels whose connection was refused retained 19 KB each. A server has several for each peer, so this matters only where thousands of servers return under new addresses.

**Cause.** `GrpcTransport` never removed a peer.

**Fix.** When it needs a new channel, and at most once an hour, it closes those that have no connection and were not used since the last such check. Closing them when a server leaves the routes was rejected: several components share a channel, and most servers return at the same endpoint.

**Test.** `PeerChannelsTest`.

**Cost.** None, by reasoning.
