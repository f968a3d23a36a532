# A lookup showed the shopper's spend before the tap had reached a gateway

**Problem.** A shopper can settle one unit under a payment ID that it has seen. If the tap had reached no gateway, the ID's home knew nothing, and a lookup by that ID showed the unit as the tap's payment.
The guarantees called that inherent, because no record of the tap exists. But the gateway took the home's *lack* of a record as proof. It can know that nobody on the merchant's side has named this spend.

| Answer for a single spend whose ID the home does not know | Result |
|---|---|
| The spend | The wrong answer above |
| The spend if a gateway settled it or it is reversed, and otherwise `NOT_FOUND` | Wrong for an accepted tap that the shopper or a relay settled first, once the home has forgotten it. A restored terminal would also miss the proof that its original went on, and reverse an accepted tap |
| The same, and otherwise `UNAVAILABLE` | Never ends, and that terminal would wait for ever |
| **The same, and otherwise `payment_id_ambiguous`, with the spend's ID and amount** | Chosen. It is true in both cases, and released terminals already handle it |

**Cost.** A lookup by payment ID after the idempotency window takes one more ledger query. An old accepted tap that no gateway settled itself needs its `spend_id`.

**Tests.** `TapLookupTest`.
