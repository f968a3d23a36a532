# A revoked API key still acted

**Found by** an independent tester (a model) on separate processes, and by a reviewer (a model) from the code.

| How it showed | Cause | Fix |
|---|---|---|
| A request whose head preceded the revocation changed a merchant, and received that merchant's new key | Only the head was authenticated | The key is checked again with the body, after each refresh of the table, before an answer with keys or secrets, before the answer to a GET, and before each chunk of a stream |
| A paused or cut-off gateway served the key after status 200 | Nothing bounded how old its table was | A lease |

## The lease

A confirmed change is on two members of each group, so a gateway that lacks it finds it at either peer. A complete pull from a recovered peer is therefore a lease,
for 3 s from the moment at which its last page was requested. Each gateway pulls from both peers every 500 ms. If a gateway has not acknowledged a revocation, the answer waits until 3.1 s after the quorum.

Without a lease a gateway answers `unavailable`, also to a key that looks invalid, because that may be a successor. It still takes reversals, which only repay a shopper. It also takes the acquirer's
changes if it can refresh from another group, since the refresh proves as much as a lease.

The ledger or another group as the grantor was rejected: their outage would stop payments. A payment needs a peer of the own group anyway.
The first version also made a start wait for the lease. That hid two mutants of the recovery, so now only the readiness report waits.

**Cost.** Four more calls a second for each gateway, a clock read for each payment, and one or two more HMACs for each HTTP request. With a gateway down, a revocation is confirmed 3 s later.
The last gateway of a group no longer serves lookups and reports. After a pause of more than 3 s, a gateway refuses payments for one round trip. Gateways of 0.5.0 grant leases, but do not need one.

**Tests.** `HttpConnectionTest`, `KeyLeaseTest`, and `RegistryDifferentialTest.gatewayWithALeaseHasEveryConfirmedRevocation` and `onlyAPeerOfTheOwnGroupGrantsTheLease`, each with a mutant.
