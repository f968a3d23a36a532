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

`PartialReleaseTest.contestedCoinsReturnAfterAnotherReversalHasFoundTheOutboxHalfFull` shows that limit.

## One request that exceeds the outbox

**Found by** an independent tester (a model), who set `max_outbox_bytes` to 15,000, stopped three of seven operators and sent 200 contested reversals in one request. The group then refused every other reversal, and was not ready.

**Cause.** The reversals that stayed in memory retained their entries, each of up to 32 spends. And only a request to their own gateway reclaimed space, although the copies filled the peers.

**Fix.** Once a second, a gateway whose outbox is full gives up its largest entries that hold only contested reversals, until those take a quarter of it. One entry alone never fills the outbox, so it is kept until a second arrives.

**Failed attempt.** Giving up only the reversals that await a round freed nothing. A probe lasts longer than the interval between two, so one of each entry was always in a round.

**Cost.** In a full outbox, even the first 8 of an owner can be left to the wallet. The completion outbox can exceed `max_outbox_bytes` by one more entry.

**Test.** `PartialReleaseTest`.
