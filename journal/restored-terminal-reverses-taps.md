# A restored or damaged store reversed accepted taps

An independent tester (a model) copied a terminal's store during a tap, and opened the copy later. It reversed the accepted tap: always in TypeScript, and
in Java if taps overlapped or the API key was replaced. The proof of an acceptance was derived from that key, and only for the last tap.

In both SDKs an intent now holds two random seeds: its own, and one that overlapping taps share. Later payment IDs are derived from a seed once all its taps
are accepted. One seed for each tap alone was rejected, because 20 overlapping taps would need 20 later ones.

If the original process took no later tap, the copy and the network hold exactly what a crash before the acceptance leaves, so the tap is reversed.
Deriving IDs after a restart would make a copy issue the same IDs. Telling the ledger of each acceptance would double its load. `TerminalCopyTest` marks this case.

After a crash, a Java log with a damaged or missing last commit also opened, because its seal was written 5 s later. Terminals and wallets now act on a record only
once its seal, a file that is overwritten in place, covers it.

It costs a second fsync for each commit, and up to 16 lookups before the reversal of a tap that a crash left undecided. TypeScript keeps outcomes up to 7 days longer.
`TerminalCopyTest`, `IntentLogTest` and `terminal.test.ts` show it.
