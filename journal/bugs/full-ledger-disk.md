# The ledger halted on a full disk

**Found by** the [soak run](../measurements/soak.md), which filled its disk.

**Cause.** Without an archive the data directory grows for ever, and a failed write halts a node. Only gateways watched their free space.

**Fix.** `DiskSpace` has two levels. At the first, a primary refuses the operations that no gateway submits. At the second, it refuses every submission and closes no batch, and a mirror refuses
appends. Ledger time then stops, so no reclaim overtakes a certificate that waits in an outbox. Both end by themselves.

**Failed attempt.** The first level at first refused all certificates but the gateways'. A tester (a model) showed that reclaims then overtook relayed and directly submitted ones.

**Cost.** A ledger node needs 256 MiB and three times its snapshot free to take all work.

**Test.** `FullDiskTest`.

**Free registrations.** An independent tester (a model) registered an acquirer's reversal key for 100,000 keys without money. They filled its gateways' list, so a later merchant's first tap
needed the ledger, and enough of them would exhaust each primary's heap. Gateways now keep a salted fingerprint of each further account in memory (`MerchantRegistryTest`), and the ledger registers
only `max_merchant_accounts` (`FullDiskTest`). That check precedes the log, so it is no rule of the replay.

**Keys without money** could still use up that limit, and the disk down to its first level, because a refused debit is stored so that nobody can replay it. `OperationAdmission` now charges their submissions to
a budget, and refuses them retryably once it is spent or the free space is below three times the minimum. A new merchant looks the same, so its acquirer can approve its registration, which is then exempt from the budget and
may exceed the limit up to twice. The tests are in `FullDiskTest`.

Requiring the approval for every registration was rejected: programs that follow the manual of 0.3.0 register without one. A balance as the condition was rejected too, because one coin can pass through any number of keys.

Two more designs were considered for 0.5.0 and not built. Evicting a registration that has had no payment is unsafe, because gateways accept for it without the ledger. Registrations on disk would lift the limit on
memory, but strangers would still use up the budget for the disk, with the same effect on a new merchant.

**Cost.** Method 305. While strangers exhaust the budget, a debit of an account that never held money gets `UNAVAILABLE` instead of its final refusal, and a new merchant needs one command of its acquirer.

**What only a fee could stop.** A key with one coin can transfer it for ever, and its operations equal those of a busy honest account.

**Regression.** The first version charged a submission that issues money to a new account and then spends it, so the benchmark could not fund 1.6 million wallets. An independent tester (a model) found that.
Test: `accountThatItsOwnSubmissionFundsNeedsNoBudget`.

**Two exemptions were too wide.** A model found them by reading. Any `Issue` of the issuer in a submission exempted every later operation of its account, although anybody can repeat an issue, and a refused one funds nothing.
An issue now counts only if it fits the partition's limit, and only for what money exempts. A revoked or replaced reversal key, which a thief may hold, was exempt for ever; now only the current one is.
The check precedes the log, so no replay changes. While the budget is spent, the repetition of a revocation gets `UNAVAILABLE`.
Tests: `refusedIssueExemptsNoAccountFromTheBudget`, `issueThatAnEarlierOneDisplacesExemptsNoAccountFromTheBudget`, `replayedIssueExemptsOnlyWhatMoneyExempts`, `formerReversalKeyIsNotExemptFromTheBudget`.
