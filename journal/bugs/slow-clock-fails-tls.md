# A Java gate whose clock was two years slow connected to nothing

**Found by** an independent tester (a model).

**How it showed.** Every TLS handshake failed, so the gate collected nothing.

**Cause.** Certificates started one year before their creation.

**Fix.** New certificates start in 1970, which serves every TLS library. For existing ones, Java's RPC client validates the chain at no time before its start. Expiry is checked as before.

**Rejected.** Ignoring the error in Node.js: it reports only one error of a chain, so that could hide a wrong issuer.

**Cost.** None measured. Until a certificate is renewed, other clients and the nodes that verify it as a client's still need a clock within a year of its creation.

**Test.** `TlsContextsTest`.
