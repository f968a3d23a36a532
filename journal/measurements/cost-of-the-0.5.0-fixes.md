# What the homes, the list of voided spends and the new evidence path cost

Each adds work to a payment: a decision by a home, and a comparison of its votes with the ledger. On an overloaded machine the comparison had seemed to add 5 to 10% to the CPU time.

`gates.json` at 30,000/s for 30 s on a separate 32-core VM, in the order of the runs. The new commit was `94ad2629`, which lacks the later changes to the terminals' hedge and to the share of returns.

| Version | Seed | Within 300 ms | p50 and p99, ms | CPU per transfer, µs | Gateway | Guarantor | Ledger | Watchtower | Generator |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 9668 | 0.999999 | 82, 118 | 559 | 121 | 241 | 57 | 13 | 127 |
| New | 25191 | 0.999998 | 76, 110 | 519 | 117 | 215 | 55 | 14 | 118 |
| 0.4.0 | 7812 | **0.895** | 88, 285 | 647 | 148 | 256 | 69 | 15 | 158 |
| New | 10066 | 1.0 | 73, 106 | 481 | 108 | 200 | 50 | 13 | 109 |
| 0.4.0 | 6310 | 0.999999 | 73, 104 | 476 | 104 | 207 | 46 | 12 | 108 |
| New | 29361 | 0.999997 | 74, 107 | 490 | 111 | 204 | 51 | 13 | 111 |

No run had a violation or an unsettled transfer. Every new figure lies within or near the old range, so these runs show neither a cost nor a gain. The cause of the failed run of 0.4.0 was not found.
The cost that does show is in an [overload](../decisions/returns-through-any-gateway.md#the-share-in-an-overload).
