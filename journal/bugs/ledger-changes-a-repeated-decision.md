# The ledger changed its answer to a repeated operation

**Found by** independent testers (models), in two forms.

| Form | Cause | Fix |
|---|---|---|
| A recovery key repeated its own replacement with a new nonce, and got `applied`. A copy of that operation ran for real after the keys had changed back | An order that changed nothing stored no ID | From rules version 6, its ID is stored with the earlier decision |
| A repeated reversal or refused refund got `unauthorized` once its signer was frozen or revoked | Authority was checked before the stored decision | The account, and every current or earlier key of its acquirer, gets the stored decision first. That changes no state, so it needs no rules version |

Storing each reversal under its operation ID would be more general, but costs a write to the history index for each failed tap. The spend's annotation has the decision already.

One case keeps `unauthorized`: a gateway with a replaced key repeats the reversal of a voided spend that is not in the list of voided spends. `voided` would tell it that the spend is listed, and the first answer may have
said that the list was full. The gateway repeats it with the new key.

**Tests.** `RestrictedAccountTest` has both forms. `OwnerDifferentialTest` now repeats the applied orders of recovery keys too, which it had left out.
