# The simulation's audit expected renewals that colluders refused

**Found by** seed 7340804 of the whole-network simulation, as `NO_STRANDED_COINS`.

**Cause.** The check was wrong. Three of five operators colluded at a threshold of four, and no renewal succeeded. Each lock returned at its fallback time, and the wallet locked the coins again.
The locks were staggered, so the audit never saw the moment that it required, at which no coin waits.

**Tried and undone.** A waiver passed the audit without an honest quorum once every initial lock was closed, and at most 1% of the coins waited. An independent tester (a model) confirmed the cause, and showed that
the waiver would also excuse a small later lock that is never reclaimed. The audit keeps its strict form, which can fail such a seed wrongly. Other changes have altered this seed's run, and it passes. A sound waiver would compare each lock's fallback time with ledger time, instead of limiting the share of the coins.
