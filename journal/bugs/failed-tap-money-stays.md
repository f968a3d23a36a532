# A failed tap's money did not return

**Found by** independent testers (models), with the wallet offline.

| How it showed | Cause | Fix |
|---|---|---|
| A gateway that reached no guarantor kept 500 for 45 batches | Its completions never counted as stalled, so no peer tried them | A round without a quorum of answers is a stall. The holder takes over, and the third gateway copies the entries and does the same |
| 1,000 coins behind 32 records stayed locked | A statement has 32 entries, and nobody asked for the rest | A request can name the suffix of one range, and the gateway continues where the statements end |
| 400 coins stayed locked because the tap's other lock was closed | An operator refuses the whole request | The gateway then asks for each range alone |

**Cost.** Tag 3 of a release request, which needs k upgraded operators. It has its own rounds, because an older operator refuses the whole call. In an outage of
the operators, up to three gateways probe one reversal.

**Still open.** A congested gateway returns money late, and a contested reversal is left to its wallet after an hour.

**Tests.** `CutOffGatewayTest`, `PartialReleaseTest`.
