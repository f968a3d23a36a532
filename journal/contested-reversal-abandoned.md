# A gateway abandoned contested reversals

**Found by** a reading of the code (a model), and shown by `PartialReleaseTest`. If some operators refused a reversed spend and others were down, its coins waited for the wallet.

**Cause.** Such a reversal was dropped after an hour, because it retained the later log, and all of them were dropped when space was short.

**Fix.** The log is compacted by now, so the time limit is gone. When space is short, a gateway keeps 8 for each owner, so one cheater's races displace only its own.

**Cost.** One probe a second for each set of answering operators, for as long as the outage lasts.

**Still open.** Beyond 1,024 for one committee and ledger partition, a gateway that is short of space drops the rest. Keeping all would let races block every other reversal.

**Tests.** `PartialReleaseTest`, `GatewayReversalTest`.
