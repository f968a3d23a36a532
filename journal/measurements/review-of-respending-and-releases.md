# Review of instant respending and releases

A model that wrote neither feature reviewed both designs, and then read the servers' money code shortly before it was merged. It did not
review the wallets, the watchtowers' handling of statements, or later changes. It found no way to create value or to pay a coin twice
with fewer than 2k-n dishonest operators.

## Releases

The design is in [releases.md](../decisions/releases.md).

| Finding | State of the code that was read |
|---|---|
| A completion whose coins are held would stay in its outbox until the fallback time, and a cheater can cause thousands a second | It ends once no quorum is possible |
| Silent operators keep a quorum possible, so a release would start only after their timeout | It starts after 300 ms |
| A voided spend can be released and still have a certificate. `claim_voided` therefore no longer implies an equivocation | Accepted. Such a certificate's remaining coins go to the account, and wait for confirmation |
| All releases share one ID, so one could hide another when a later certificate is compared with them | A bounded number of them is compared. Each alone convicts 2k-n voters |
| A mark from the spend feed could be on any input, but only the first was read | Every input is read |
| The spend feed turns a record that partly overlaps a settled spend into an interval, which denies nothing | Unchanged. It strands coins only where 2k-n is below 3 and another operator is silent |
| The ledger verifies every invalid statement of one member in a release | Reported. The size of a submission bounds it |

Confirmed by reading: intervals and records with the zero ID are never listed; a truncated list fills no further gap; expiry and closure are checked in
the step that fills the gaps; every listed record is written to all members before the signature; the ledger counts one statement per member.

## Certified locks and return balances

The design is in [instant-respending.md](../decisions/instant-respending.md).

| Finding | State of the code that was read |
|---|---|
| A woken watch or a replayed advance could reveal state that the mirror lacks. A lost disk would then give two locks one number | Both wait for the commit |
| Two batches take advances at once, and a lock can close before its credit arrives | The sets are kept by height, and are in the snapshot |
| A return balance for each of 40 million wallets must not be written as a map | It is a table row |
| A refund's debit must follow the reserved credit that funds it | It does |
| An owner with thousands of small locks makes each watch expensive | The scan is bounded. Reported: a woken watch bypassed the query scheduler |
| A return that precedes the owner's `CollectReturns` goes to the account | By design; wallets must collect when they first see a lock |

## How the benchmark measures them

The generator does not use a gateway's answer to a reversal as the start of `time_to_release_ms`, because that answer can follow the ledger's
receipt by any delay. It polls the ledger for both ends, so the figure errs upward. Money that never arrives counts with its timeout instead of being left out.
`respends` and `released_ranges` come from the ledger's export, through the checker.
