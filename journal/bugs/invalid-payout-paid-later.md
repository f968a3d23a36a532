# The valid rows of an invalid payout were paid later

**Found by** independent testers (models).

**Symptom.** A list got status 400, and the merchant paid its correction under a new ID. A holder of the API key then sent the first list without its bad row, and it paid too.
If the body had an unknown field or a syntax error, anyone could send its transfers to the ledger.

**Cause.** Each transfer has its own signature, so a part of a list needs no account key. The refusal left the ID open for a correction, or stored nothing.

**Fix.** Status 400 stores the payout's one note, so no list with that ID ever runs. The ID is also read from a body that does not parse. An ID that already has an answer keeps it.

**Failed attempt.** A second kind of note held the transfers back until a correction arrived. A correction that omits a row cannot be told from a replay of the other rows.

**Cost.** A corrected list needs a new ID, and status 400 needs the ledger.

**Limit.** A gateway cannot cancel transfers whose ID it never reads, as with status 401, 403 or 413. They are ordinary signed ledger transfers, and the manual says how to cancel them.

**Tests.** `BackOfficeTest.invalidPayoutUsesUpItsIdUnlessThatIsPaid` and `transferOfAnUnparsedPayoutCannotBeReplayed`, `FinalRefusalTest`, `ParametersTest`.
