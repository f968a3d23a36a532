# The simulation's audit expected renewals that colluders refused

**Found by** seed 7340804 of the whole-network simulation, as `NO_STRANDED_COINS`.

**Cause.** The check was wrong. Three of five operators colluded at a threshold of four, and no renewal succeeded. Each lock returned at its fallback time, and the wallet locked the coins again.
The locks were staggered, so the audit never saw the moment that it required, at which no coin waits.

**Fix.** With short locks and without an honest quorum, the audit also passes in the last of its four minutes, once every lock from its start is closed, the wallet shows every coin, and the only wait is for the fallback time of a later lock, by at most 1% of the coins.
