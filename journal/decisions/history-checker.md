# The history checker

## Problem

A run at 120,000 transfers/s for ten minutes leaves 72 million taps and as many ledger entries, about 290 bytes per
transfer. The checker must join the two sides, find every overlapping pair of spends and recompute conservation, without
trusting any server code and without needing the history in memory.

## Options

| Option | Verdict |
|---|---|
| One hash map of all spends | Not built: several hundred bytes of objects per spend, on one thread. |
| External sort into spill files | Not built: it writes the history a second time to a disk that does 255 MB/s, 11 s per 10 million transfers. |
| Group undecoded records by owner in memory, and reread the files once per share of the owners | Chosen. Reading and routing is cheap and parallel, so extra passes cost little. |

Only one owner's spends can conflict, and every ledger entry names an owner or an account, so 4,096 buckets are
independent. Records stay undecoded in their bucket; only the buckets being checked exist as objects.

A synthetic history of 10 million transfers and 1 million locks (2.9 GB), on a 32-core machine that other work was
using, one run each:

| Heap | Passes | Wall time | CPU time |
|---|---|---|---|
| 16 GiB | 1 | 6.3 s | 102 s |
| 3 GiB | 3 | 7.5 s | 111 s |

## Credits between partitions

The ledger sums account credits before delivering them, and a worker on another machine exports only some partitions,
so credits cannot be matched one to one. Each partition's batch instead yields one 64-bit number: the sum of
`amount * weight(recipient)` over what it sent, minus the same over what it received. The sum is linear, so aggregation
does not change it, and workers exchange 8 bytes per partition and batch.

## A check that was too lenient

The first version accepted any earlier evidence against an operator as evidence of a later equivocation, on the guess
that feeds would keep only one conviction. That would have tested the 5 s deadline once per operator and run. The feed
keeps 20,000 pairs per operator, so the checker now requires evidence of each pair until that bound is reached.
