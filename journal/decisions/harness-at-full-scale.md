# A load generator for 40 million wallets

## The problem

The one attempt to use 40 million wallets was spoiled by the harness. Each of nine generators owned one range of partition keys, so it derived all 40 million keys
to keep a ninth (4 minutes), and then fetched its proofs one call at a time (up to 10 more). Five missed the start time, which had to be guessed. The ranges also meant
that a terminal saw wallets of one range only, which flatters any design that routes by key. Faults of nodes could not be part of a workload on several machines.

The ranges existed for the checker: a generator exported the ledger partitions of its range, and so had both the taps and the entries of its wallets. So the checker had to change first.

All figures are CPU times on four cores of an AMD EPYC VM that other builds kept at a load of 60 to 180, so wall times mean little. The sites were network namespaces with round trips of 10, 20 and 30 ms.

## The check

| Option | Why not, or what it gave |
|---|---|
| Every generator exports the whole ledger | 30 GB for each at 200 million transfers, all read from the ledger nine times (calculated) |
| Send the taps to the generator that exports their partition | Half the traffic of the chosen option. But six partitions do not divide among nine generators, and the rules that need all partitions stay off |
| Own wallets by another hash than the partition key | Needs the rejection sampling again |
| **Every generator sorts what it has into buckets by owner, and checks a share of the buckets** | Chosen. The result is that of one checker with all files, which a test can assert for every mutant |

This is stricter than before: on several machines `payment_not_reserved`, the payers of bonds and the funding of certified locks were skipped. The buckets spill to a file, which
also replaced the passes over a history that exceeds the heap.

A synthetic history of 16 million transfers and 3.2 million locks (4.7 GB, one merchant, no failed taps):

| Checker | CPU time, s | µs per transfer |
|---|---|---|
| 0.4.0, one process with 1.5 GB of heap | 198, 200, 195 | 12.4 |
| Spilled buckets, the same, run alternately | 118, 120, 122 | 7.5 |
| Three processes with 1 GB each, over HTTP between the sites (one run, 50 s of wall time) | 187 | 11.7 |

The exchange moved 211 B per transfer. I had expected the checker's CPU time to be the limit. At 72 cores it is 35 s, and the 6 GB that each generator sends and receives will take longer.
So the export of the older batches overlaps with the drain. It does not overlap with the measured interval, where it would load the ledger.

The first version took 34 s to check 10,000 taps. Each bucket is one request to each other generator, and the JDK's HTTP server leaves Nagle's algorithm on, which I suspect of most of that. It is now off.

The export of one real partition with about 210,000 entries (35 MB) cost its ledger process at most 0.85 s of CPU, or 4 µs per entry, in one short run on an overloaded machine. If that holds, a partition needs 160 s for
its 40 million entries, of which the drain hides 60 to 90. Drain, export and check would then take about 4.5 minutes together. That is an extrapolation with little slack, and the export is the first thing to look at if it fails.

## The set-up

Nine generators, three ledger partitions without mirrors, one run each:

| Version | Wallets | Generators, s | Ledger, s |
|---|---|---|---|
| 0.4.0 | 1.8 million | 851 | 73 |
| No rejection sampling, vector code for the keys, calls in flight to all partitions | 1.8 million | 224 | 64 |
| The same | 9 million | 363 | 245 |
| The generator signs the proofs | 9 million | 418 | 102 |

The two middle rows give 19 µs per wallet and 21 s for each JVM's start and compilation. With that fixed cost, 0.4.0 took about 370 µs per wallet. The three changes of the second row were not measured apart.

I had expected pipelining to be enough. It is not: a partition signs proofs on its event loop, and gives queries half of that loop's time. Signing is about 16 of its 27 µs per lock, so 6.7 million proofs would take
over 200 s however many calls are in flight. More partitions would change the network under test, and Merkle proofs would triple the size of a tap.
So with `generator_signs_proofs` the generator reads the batch's lock IDs, computes each lock's number and signs with the ledger's key, which a test network's directory holds anyway. Ed25519 is deterministic, so
the taps are the same bytes, and each run compares a sample with the ledger's answers. The switch is off by default, because small runs gain nothing and should fetch their proofs as wallets do.

No run has funded 40 million wallets with this code. The extrapolation is 2 to 2.5 minutes, most of it in the ledger.

## The start, and failures

Each generator publishes named values on a read-only HTTP port, and the others wait for them with long polls. Barriers, the start time, the progress windows, the results and a failure are all such values.
A coordinator process would be one more thing to place and to lose, and marker files need a shared disk. A generator that ends keeps answering until all others have an outcome, or its exit would look like a crash.

## Faults

An agent on each server would let the first generator draw faults as it does on one machine, but it would be a remote control for killing processes. Instead the faults are drawn beforehand, and a server needs only the start time.
The price is that the plan assumes a recovery time. In the rehearsal on four starved cores a restart took up to 70 s against the assumed 15, so one power loss found its node still down. The first generator
therefore observes each fault, and the report counts the missed ones.

That rehearsal (37 nodes with only the C1 compiler, 60 taps a second, a tap timeout of 300 ms) ran all stages, with 16 faults and 11 shard changes. It accepted 1% of its taps in time, and the checker reported 75 failed taps whose money
came back late. The cause was not isolated; the overload is the suspect. The kernel had no netem, so the rehearsal delays frames between two TAP devices.
