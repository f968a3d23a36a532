# Checks that were weaker than their promises

**Found by** an independent tester (a model), who compared the tests and their history with the guarantees.

| Check | Gap | Now |
|---|---|---|
| Simulation, failed taps | One paid conflict, or too few operators without a conflict, excused a whole tap | Each coin is consumed on the ledger, or more than n-k operators block it |
| Simulation, evidence | Any earlier conviction passed, and only votes at gateways under 5 s apart counted | Each pair needs its own evidence, and each claim evidence against 2k-n operators |
| History checker, statements | Evidence of a denied vote was dropped, and no operator denied one | It is decoded, verified and timed; `denying_votes` produces it |
| History checker, failed taps | 1% of failed taps, or 2,000 returns a second, suspended the deadline | Only injected faults and irregular seals do |
| `AdversarySystemTest`, `WideCommitteeTest` | Late evidence passed, and the refused tap bypassed the terminal | 5 s; five colluders meet a terminal's reversal and a release |
| Returns in system tests | A cumulative counter | The exact destination, and a payment with the returned amount |
| Black-box audit | One suite of four, and one form of lock proof | All suites and both forms |
| Flood | It began in the warm-up, which hid its first second | It begins with the measurement |
| History checker, claims | A bond could pay early, late or never | `claim_window` |
| History checker, honest taps | Three P5 rules skipped them, and TypeScript taps had no deadline | Java, HTTP and TypeScript taps record when they were sent and when they ended |
| Simulation, deadlines | None ran during random faults | Both run during overlapping faults of one gateway, one watchtower and one operator |
| Black-box audit | Cases read a balance after a fixed time, which a busy machine can miss | Unchanged. Polling for the result was undone, because two independent reviewers (models) found that it extended the deadlines and could miss a second payment |
| Shipped workloads | The test command ran none | `WorkloadAttacksTest` and `WorkloadFaultsTest` run the 13 that the guarantees name, for 12 s at about 10 taps a second. Each requires its faults, attacks and convictions, and all but `outage` an accepted honest tap, for which the tap timeout is 10 s. For the two overloads, a gateway takes one payment at a time |
| Rolling restart | Tap timeouts of 20 s | Also 300 ms, in simulated time |

Two checks demanded too much. In about 1% of the seeds, a second device asked for its offsets and more than n-k colluders reported the whole lock as signed.
Payments are promised only while k members are healthy. The check now accepts a fully skipped lock if that device received more than n-k false answers.
In seed 7340553, three erratic members of a 4-of-5 committee named false addresses, so a reversal never had k marks. With more than n-k erratic members, a recorded reversal may now stay not final.

The checker cannot verify the signatures of settled spends. The export holds a voter mask and no signature, so a ledger that verified the votes and one that did not export the same bytes.
Deadlines still do not run while random faults hit all nodes, because the monitors do not know when k guarantors, a gateway and the ledger are available.
