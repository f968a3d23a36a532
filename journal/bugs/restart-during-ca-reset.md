# A node that restarted during a CA reset was cut off

**Found by** an independent tester (a model). Until the issuer announced the new CA, each restarted node was unready, and two of them stopped the operator.

**Cause.** The new `tls.pem` overwrote the only stored copy of the valid key. In a local cluster the command also gave the nodes' `network.json` the new CA at once.

**First attempt.** A node saved its identity as `tls.pem.previous` when it read a `tls.pem` that it could not use yet. That missed a node which was down when the file was replaced.

**Fix.** A node saves every valid identity as `tls.pem.previous`, from its start on, and starts from that file if no trusted CA issued `tls.pem`. Doing so for every defect hid an expired `tls.pem`, which `OperatorLifeCycleTest` showed. The command leaves the nodes' `network.json` alone.

**Cost.** One file write at each start and renewal. A node that cannot write its configuration directory has no copy.

**Test.** `JoinNetworkTest`.
