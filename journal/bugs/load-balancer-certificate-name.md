# With TLS, a collector could not verify the load balancer

**Found by.** A tester of the clients.

**Symptom.** A collector that addressed HAProxy by its own name failed with "no alternative certificate subject name matches".

**Cause.** HAProxy passes TLS through, and `deploy/create-certificate` gave a node only its `node.host`. The manual asked for no other name.

**Fix.** The script takes further names for a node. The manual and HAProxy's configuration say that the balancer's is needed.

**Test.** `CertificateScriptTest`.

**Cost.** None. An existing certificate must be issued again to get the name.
