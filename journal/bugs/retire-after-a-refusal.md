# `operator retire` failed for good after one refusal

An independent tester (a model) retired an operator whose successor had no bond, posted the bond, and got `invalid_terms` in every later run.

The command used the new committee's ID as its nonce, and the ledger now stores the refusals of the issuer's operations. The nonce now comes from a retry record,
which a refusal ends. No other command derives a nonce from its arguments, except from an ID that the user passes. `BondCommandTest` shows it.
