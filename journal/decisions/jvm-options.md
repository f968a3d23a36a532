# Trap limits, compile thresholds and the cost of the warm-up

The set-up is that of [wake-ups](wake-ups.md): single runs, in which each of three operators and gateways had different options and the same load.

## Trap limits

`-XX:PerMethodTrapLimit=0` was [introduced](../measurements/capacity-on-separate-gates.md) so that the first failure does not deoptimize the payment path. But profiles showed
`Preconditions.checkIndex` and `DirectMethodHandle.allocateInstance` as calls. The optimizing compiler uses the same limit to decide whether an intrinsic, a
hoisted range check or an implicit null check has failed too often, so a limit of 0 turns those off as well.

CPU in ms/s at 7,000 payments a second, without the compiler's threads:

| Limit | Gateway | Primary | Of that signatures | Backup | Resident memory of a primary |
|---|---|---|---|---|---|
| 0 | 418 | 287 | 143 | 89 | 1,043 MB |
| The JVM's defaults | 404 | 254 | 117 | 83 | 939 MB |
| **1** | 397 | 253 | 120 | 84 | 931 MB |

A second run, at 4,000/s and after a warm-up, had 379 against 339 and 354 for gateways, and 251 against 220 and 220 for primaries.

With a limit of 1, a method is compiled again at most once for each kind of trap, and then has all its branches. After a pause of all gateways for 1 s, those
with the limit of 1 compiled for 0.3 CPU-seconds more than the one with 0, and their other threads took no more. Taps had already failed during that run's ramp, so
this understates a first failure. In a lasting overload, a primary compiled for 27, 57 and 114 ms/s with 0, 1 and the defaults.

## Compile thresholds

The compiler still takes 20 to 50 ms/s in each node a minute after the load begins. It compiles about five methods a second, which run once per batch or per timer.

| Option | Result |
|---|---|
| A fifth of the thresholds | A third more compilation in all, and the same rate afterward: there are always methods a little below any threshold |
| `Tier4InvocationThreshold` of 15,000 or 50,000, instead of 5,000 | A backup took 77 and 97 ms/s instead of 64, and compiled no less. Code that runs once per batch needs the optimizing compiler too |
| No feedback from the length of the queue (`Tier3DelayOn`, `Tier4LoadFeedback`) | No difference, except that a gateway's warm-up compiled twice as long |

## The warm-up

It ran payments at full speed for as long as the compiler was busy, since the JVM drops a queued method that is not called for 50 ms. The payments
took more CPU than the compiler. `TieredCompileTaskTimeout` now keeps the queue, so the warm-up runs 16,000 payments in larger rounds and then
ten small rounds a second. CPU from the start of the process until it is ready, with all options of this entry:

| Role | Before | After | Of that the start without a warm-up |
|---|---|---|---|
| Guarantor | 32 and 35 s; 34 and 44 s elapsed | 18 and 19 s; 19 and 20 s elapsed | About 6 s |
| Gateway | 77 to 78 s; the limit of 45 s elapsed | 58 to 59 s; 32 to 33 s elapsed | 10 s |

A gateway stays expensive because its private network runs, and compiles, every role.

A lower scheduling priority for the warm-up was rejected on paper. A collection waits for every thread, so a starved warm-up thread would pause a node
that already serves, and an unprivileged process cannot raise its compiler threads again.

## Collections

Loading classes started three collections in each node, the last ones under load. `MetaspaceSize` avoids them. Two costs remain, both seen in one run of a 36-of-60 lane on separate machines:

- A gateway's young collections take 20 to 50 ms every 4 to 8 s, nearly all of it copying. A concurrent collector was not tried.
- A heap that has outgrown its initial size has no headroom, because it grows only by the regions that it needs. G1 then marks back to back. A ledger node with 620 MB
  live spent 6% of its CPU on collections, and 25 to 30% in an overload. Headroom by default would raise the resident memory, and each expansion is touched inside a pause.
  So the [operator guide](../../docs/operator-guide.md#jvm-options) recommends an initial size for large state.
