# A restored or damaged store reversed accepted taps

An independent tester (a model) copied a terminal's store during a tap, and opened the copy later. It reversed the accepted tap: always in TypeScript, and
in Java if taps overlapped or the API key was replaced. The proof of an acceptance was derived from that key, and only for the last tap.

In both SDKs an intent now holds two random seeds: its own, and one that overlapping taps share. Later payment IDs are derived from a seed once all its taps
are accepted. One seed for each tap alone was rejected, because 20 overlapping taps would need 20 later ones.

Three cases remain. In each, two stores with the same bytes and the same answers from the network would have to act differently.

| Case | The store that looks the same | Test |
|---|---|---|
| The original took no later tap, and the copy reverses | A crash before the acceptance, whose tap must be reversed | `TerminalCopyTest` |
| The original restarted before its next tap, and the copy reverses | A backup of the closed original. It would derive the same payment IDs, so a replayed payment could open a gate | `TerminalCopyTest` |
| A tap that a crash left undecided waits while the ledger serves no lookups | A copy whose tap was accepted. A timeout would turn a delay for the shopper into a loss for the merchant | `TerminalHostTest` |

A file's identity does not tell them apart: a snapshot keeps it, and a move to another disk changes it. The first case needs the ledger to learn of each acceptance, which would double
its load. The second needs a lookup by part of a payment ID. Neither was built.

After a crash, a Java log with a damaged or missing last commit also opened, because its seal was written 5 s later. Terminals and wallets now act on a record only
once its seal, a file that is overwritten in place, covers it.

It costs a second fsync for each commit, and up to 16 lookups before the reversal of a tap that a crash left undecided. TypeScript keeps outcomes up to 7 days longer.
`TerminalCopyTest`, `IntentLogTest` and `terminal.test.ts` show it.
