# A node that restarted during a CA reset was cut off

**Found by** an independent tester (a model). Until the issuer announced the new CA, each restarted node was unready, and two of them stopped the operator.

**Cause.** The new `tls.pem` overwrote the only stored copy of the valid key. In a local cluster the command also gave the nodes' `network.json` the new CA at once.

**Fix.** A node that reads a `tls.pem` which it cannot use yet saves its current identity as `tls.pem.previous`, starts from that, and deletes it once `tls.pem` is valid. The command leaves the nodes' `network.json` alone.

**Limit.** A node that is down when the file is replaced, or stops within a second of that, still waits for the announcement.

**Test.** `JoinNetworkTest`.
