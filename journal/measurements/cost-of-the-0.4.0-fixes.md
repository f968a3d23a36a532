# What the fixes of 0.4.0 cost at 20,000 transfers/s

`./signonce bench --workload workloads/gates.json --rate 20000 --seed 810441`, on one otherwise idle 32-core AMD EPYC VM, alternating 0.3.0 with the commit
"Keep two locks with one ID prefix from getting a second vote". That commit has most of the servers' fixes, and not the terminals' second fsync.

| Run | Success, 0.3.0 / fixed | p99 in ms | CPU per transfer in µs | Bytes written per transfer |
|---|---|---|---|---|
| 1 | 1.0 / 1.0 | 88.6 / 91.6 | 545 / 541 | 3,846 / 3,995 |
| 2 | 1.0 / 1.0 | 87.6 / 89.1 | 527 / 556 | 3,816 / 3,927 |
| 3 | 0.999999 / 1.0 | 101.4 / 87.0 | 582 / 534 | 3,800 / 3,963 |

No run had a violation or an unsettled transfer. Latency and CPU differ by less than the spread of either side. Gateways and guarantors write 5 to 6% more.

## With the watchtower's log and the terminals' second fsync

The same command and method, against the commit "Update the known issues and the upgrade steps" (b2bf44ba).

| Run | Success, 0.3.0 / fixed | p99 in ms | CPU per transfer in µs | Bytes written per transfer |
|---|---|---|---|---|
| 1 | 1.0 / 1.0 | 89.6 / 93.2 | 554 / 548 | 3,865 / 4,439 |
| 2 | 1.0 / 1.0 | 89.6 / 94.2 | 531 / 546 | 3,839 / 4,448 |
| 3 | 1.0 / 1.0 | 90.1 / 93.2 | 556 / 567 | 3,806 / 4,471 |

No run had a violation or an unsettled transfer. The p99 is 3 to 5 ms higher, and the CPU time is within the spread. The nodes write 16% more; about 440 bytes of that are the watchtower's log.

## With all fixes

The same command and method, against the commit "Restore the simulation's strict audit of stranded coins" (1a69bb78). Only the terminals' probes changed later.

| Run | Success, 0.3.0 / fixed | p99 in ms | CPU per transfer in µs | Bytes written per transfer |
|---|---|---|---|---|
| 1 | 1.0 / 1.0 | 86.5 / 92.2 | 518 / 544 | 3,822 / 4,473 |
| 2 | 1.0 / 1.0 | 89.6 / 89.6 | 554 / 538 | 3,818 / 4,466 |
| 3 | 1.0 / 1.0 | 87.6 / 93.7 | 516 / 587 | 3,815 / 4,480 |

No run had a violation or an unsettled transfer. The median p99 is 5% higher. So is the median CPU time, which lies inside the range of 0.3.0. The nodes write 17% more.
The load generator's terminals note no acceptances and its wallets read no transfers, so those costs are not in these figures.
