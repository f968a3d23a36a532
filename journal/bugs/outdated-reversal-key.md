# An outdated reversal key stopped payments

**Found by** an independent tester (a model). A gateway that had missed a rotation made its peers refuse payments in 13 of 16 ledger outages. Two rotations before
the key was copied stopped all payments.

| Cause | Fix |
|---|---|
| A gateway shared "this account shows another key than mine" as an unregistration | That stays local, and ends when its key changes. Only a revocation is shared |
| The ledger listed an acquirer's merchants only for the key before the current one | It lists them for every earlier key while the newest rotation extends their reserves |

That let the holder of any earlier key read the list again after each rotation, as a tester (a model) read. Now only the keys that were replaced during the present extension can.

**Cost.** One key for each acquirer that has rotated, at the end of a snapshot. The list is a query, so replay is unchanged.
A gateway that is not upgraded still shares its view.

**Tests.** `MerchantRegistryTest`, `RepeatedRotationTest`.
