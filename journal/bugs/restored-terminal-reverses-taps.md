# A restored or damaged store reversed accepted taps

An independent tester (a model) copied a terminal's store during a tap, and opened the copy later. It reversed the accepted tap: always in TypeScript, and
in Java if taps overlapped or the API key was replaced. The proof of an acceptance was derived from that key, and only for the last tap.

In both SDKs an intent now holds two random seeds: its own, and one that overlapping taps share. Later payment IDs are derived from a seed once all its taps
are accepted. One seed for each tap alone was rejected, because 20 overlapping taps would need 20 later ones.

That left a process's last tap unproven. An acceptance that no successor has proven within 2 s, or at `close`, is now sent to a gateway, which stores it as a ledger note. The intent stays in the store until then,
so a restart sends the note too. A copy looks for the note after the successors. A note for every tap was rejected, because it would double the ledger's entries at the peak rate. So was deriving payment IDs from
a stored seed: a backup would derive the same ones, and a replayed payment could open a gate.

Two cases remain. In each, two stores with the same bytes and the same answers from the network would have to act differently.

| Case | The store that looks the same | Test |
|---|---|---|
| The original never reaches the network again after the acceptance, and the copy reverses | A crash before the acceptance, whose tap must be reversed | `TerminalCopyTest` has the crash |
| A tap that a crash left undecided waits while the ledger serves no lookups | A copy whose tap was accepted. A timeout would turn a delay for the shopper into a loss for the merchant | `TerminalHostTest` |

A file's identity does not tell them apart: a snapshot keeps it, and a move to another disk changes it. Notes need no payment index, but cannot end the wait: a tap that has a successor has no note.

After a crash, a Java log with a damaged or missing last commit also opened, because its seal was written 5 s later. Terminals and wallets now act on a record only
once its seal, a file that is overwritten in place, covers it.

It costs a second fsync for each commit, and up to 17 lookups before the reversal of a tap that a crash left undecided. TypeScript keeps outcomes up to 7 days longer.
Each tap that is followed by 2 s without one costs a ledger operation and one more commit of the terminal. `close` takes up to 2 s longer. There are two new gateway methods, and no notes until a gateway is upgraded.
`TerminalCopyTest`, `IntentLogTest` and `terminal.test.ts` show it.
