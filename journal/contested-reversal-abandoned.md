# A gateway abandoned contested reversals

**Found by** a reading of the code (a model), and shown by `PartialReleaseTest`. If some operators refused a reversed spend and others were down, its coins waited for the wallet.

**Cause.** Such a reversal was dropped after an hour, because it retained the later log, and all of them were dropped when space was short.

**Fix.** The log is compacted by now, so the time limit is gone. When space is short, a gateway keeps 8 for each owner, so one cheater's races displace only its own.

**Cost.** One probe a second for each set of answering operators, for as long as the outage lasts.

**The others** were still dropped, as were all beyond 1,024 for one committee and ledger partition. Now they only leave memory. Their entries stay in the outbox, one is loaded again each second, and each
that finishes loads two more.

**What cannot hold.** A new reversal still displaces them if the outbox is half full or holds 65,536 such entries. A cheater can cause any number, under any number of keys, so a finite disk must drop
those or refuse honest ones. `GatewayReversalTest.racesDuringAnOutageCannotFillTheOutbox` requires the former.

**Tests.** `PartialReleaseTest`, `GatewayReversalTest`.

## Still open: one request that exceeds the outbox

An independent tester (a model) set `max_outbox_bytes` to 15,000, stopped three of seven operators and sent 200 contested reversals in one request. The group then refused every other reversal. With 40,000 it did not.
The likely cause is that an entry can be abandoned only as a whole, and the eight reversals that stay in memory retain it. No fix was tried.
`PartialReleaseTest.burstOfContestedReversalsLeavesSpaceForAnotherOwner` shows it.
