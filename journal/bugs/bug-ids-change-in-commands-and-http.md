# IDs collided or changed in commands and HTTP

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| Two payouts whose IDs differ in one ISO-8859-1 byte succeeded, and one paid | The JVM decodes both bytes as U+FFFD | Commands and the gateway refuse that character. HTTP bodies are decoded strictly |
| One command paid twice in two locales | The JVM decodes arguments with the locale | An ID outside ASCII needs a UTF-8 locale |
| An ID that had gained a no-break space paid again | Any text was an ID | The gateway refuses a new ID with a space at an end, or with an invisible character |

Trimming or normalizing would have changed the identity of stored IDs. Refusing those would make a merchant remove the space and pay twice, so
the gateway first looks for the payout's note or the payment's refund, and the commands leave this check to it.

**Cost.** An ID that was stored with U+FFFD can be repeated only over HTTP. One from another locale must be passed as the same text in UTF-8. JSON bodies in UTF-16 are refused.

**Tests.** `IdConverterTest`, `BackOfficeTest`.

## A refund of 0.2.0

Another independent tester (a model) repeated a refund of 0.2.0 whose ID ended with a space, and got a final `invalid_parameter`. The ledger's events omit a hashed nonce from before rules version 3, so the gateway found no stored refund.
Such a refund of the same payment and amount now counts as a possible match (`MerchantIdsTest`).

The first version submitted every possible match, so a look-alike of a paid ID was paid again, as a further tester (a model) showed. The gateway now first orders a refund of more than the price with that nonce. The ledger can only refuse it, and the code
tells whether it knows the nonce (`GatewayReversalTest`). That costs one more ledger call for such an ID.
