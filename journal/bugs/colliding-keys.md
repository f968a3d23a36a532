# Chosen keys stalled the ledger

**Found by** an independent tester (a model).

**Symptom.** One submission funded 92,160 locks whose owners shared their first 8 bytes. No batch was sealed for minutes.

**Cause.** The indexes of owners and accounts mixed their secret seed with the first word of a key alone. A payee or lock owner signs nothing, so all its bytes can be chosen.

**Fix.** `RowIndex.computeKeyHash` mixes the seed with all four words, for locks by owner, accounts, account histories and return balances. The indexes are in no snapshot, so a stored state with such keys loads quickly too.

The other tables of the ledger, gateways and watchtowers were read for the same mistake. Their keys are hashes, keys that have signed, or comparable keys of a `HashMap`, whose buckets become trees; or they mix a secret with the whole key.
The exception is the payment index, whose hash of a payment ID has no secret. Chosen IDs slow the lookups of one bucket in 65,536, off the settlement path, and each costs a payment.

**Cost.** Three more rounds of a 64-bit mixer for each lookup.

**Test.** `RowIndexTest.keysThatDifferInOneWordShareNoProbeSequence`.
