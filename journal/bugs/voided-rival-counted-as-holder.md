# A voided rival counted as the holder of a tap's coins

**Found by** `ReturnDifferentialTest`, after a change to the ledger's reads had shifted the simulation's random draws.

At 5-of-7, three operators had voted for a tap, three for a rival and one for a third spend. The tap and the rival were both voided, while two operators were silent. The five statements released nothing, because one named the third spend.
The gateway saw more than n - k statements for another spend, and reported that an unvoided spend held the coins. But that spend was the voided one. Held spends are probed one at a time, so the coins stayed behind 60 others
after the operators came back, although one more statement would have released them.

Statements do not show which spends are voided, and the ledger's refusal does not name its cause.

| Option | Result |
|---|---|
| Ask the ledger whether the named spend is voided | The gateway has only its ID, and a new query by ID would reveal reversals |
| Treat every spend as contested while an operator is silent | Each race that a rival has won would be retried, and count as unfinished, for as long as one operator is dead |
| Conclude only what the refusal proves | Chosen |

The coins now count as held only if every spend with at most n - k statements leaves k denials. Then the refusal has no other cause than an unvoided spend with more. Otherwise the spend waits with those that need the same operators.
`voidedRivalDoesNotCountAsTheHolder` failed in two of three seeds without this.
