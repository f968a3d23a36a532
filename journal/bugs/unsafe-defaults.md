# Two unsafe defaults

**Found by** a review of the project's own records (by a model).

| Default | Fix | Cost |
|---|---|---|
| A network that began before 0.3.0 stayed public, although nobody had chosen that. The mode existed for wallets that sign no queries, which no longer run | The policy with the serial of an upgraded disk is private, also where a node has stored or fetched it as public. A policy that the issuer has set has a higher serial, and stays | A program that reads such a network without a key needs one, or `access set-mode public` |
| `console --host` sent its token without TLS, after a warning | Beyond loopback, the console serves HTTPS with a certificate of its own, and prints the fingerprint | The browser asks once for each start. A proxy in front of it must use loopback or HTTPS |

A grant on such a network copied the public mode into a policy with a higher serial. That cannot be told from a choice, so it stays public, and `cluster status` says so.

A certificate of an organization's CA was rejected for the console: a cluster directory need not hold a CA's key, and such a certificate would also identify a node of that organization.

**Tests.** `AccessReplicasTest`, whose set-up now chooses the public mode, and `ConsoleServerTest`.
