# Keys without money kept an acquirer from creating merchants

**Found by** a model that read the known issues against the rule that no party takes more than its share.

**How it showed.** Once strangers had registered `max_merchant_accounts` keys, the ledger also refused the merchants that an acquirer created through its API. Each needed `acquirer approve-merchant` first.

**Cause.** `OperationAdmission` kept the second half of the accounts for approved registrations, but did not count a gateway's own submission as an approval.

**Fix.** It does now. All callers without a certificate share the first half, and cannot touch the second.

**Still open.** A stranger can use up that first half, and a merchant that then registers directly needs its acquirer. The ledger cannot tell the two apart: [the alternatives](full-ledger-disk.md) were rejected before.
A share for each address was considered too. It would not outlast a restart, and would only raise the price to a few addresses.

**Cost.** None. The check precedes the log.

**Test.** `FullDiskTest`.
