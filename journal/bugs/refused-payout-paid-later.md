# A refused payout or refund was paid later

**Found by** an independent tester (a model).

**Symptom.** A payout or late refund timed out at a paused gateway, and got the final `insufficient_funds` at another. The merchant added funds and paid under a new ID; the first gateway resumed and paid again.
Anyone who had seen the body of a payout that got `payout_id_reused` could send its transfers to the ledger.

**Cause.** Only the gateway checked a payout's balance and list, and it stored no refusal. The ledger stored the refusal of a debit, but of no other operation.

**Fix.** A refusal that a client may take as final is committed before it is sent (`FinalRefusals`).

- A gateway stores a payout's refusal in the note that would have held its digest. The first text of a note stays, so concurrent copies agree.
- The ledger runs a new transfer with the nonce of such a note only in a submission whose transfers have that digest. This also covers the notes that 0.3.0 stored.
- An [invalid payout](invalid-payout-paid-later.md) stores such a note too.
- The command `RecordRefusals` stores the refusals of refunds, of the issuer's operations and of changes of a reversal key.

Both rules apply outside the commands of earlier releases, and no batch holds a refusal, so old logs replay unchanged and there is no new rules version.

**Rejected.** Calling `insufficient_funds` retryable keeps "add funds and repeat it", but a merchant that corrects or abandons the request could never cancel its signed copy. Dropping requests whose client has
disconnected only narrows the race.

**Cost.** After `insufficient_funds`, a payout or refund needs a new ID. Each transfer and refund makes one more index lookup. A primary of 0.3.0 cannot read a log with the new command, and the guarantee holds
once the ledger and the answering gateway are upgraded.

**Tests.** `FinalRefusalTest`, `LedgerReversalTest.lateRefundNeedsTheAvailableBalance`, `BackOfficeTest.payoutPaysOnceAndOnlyWhatTheMerchantSigned`.

The manual says [why each final refusal is final](../../docs/refusals.md).
