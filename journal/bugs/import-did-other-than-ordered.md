# `acquirer import` did more or less than its file ordered

**Found by** independent testers (models), on separate processes.

| How it showed | Cause | Fix |
|---|---|---|
| A new merchant got the account and API keys of the one that had its reference before | Any key file of that name counted as the remains of an interrupted run | The row is refused if the file's account is listed. The file of API keys names a key file only if it is that merchant's |
| `Reference,Terminal No,Status` revoked the whole merchant | The unknown column was ignored | Without a column `terminal_id`, a row that revokes, reactivates or replaces a key is refused if an ignored column has a value in it. The result counts the revocations |
| With a group down, the command said that a revocation was enforced, and never sent it | An earlier request got status 503 for 30 s and ended the run | Revocations have requests of their own, and each goes once to every gateway before any is repeated. A failure lists the state of each request's rows. Both SDKs name the changes that they did not send |
| A decomposed accent or a no-break space created a second merchant | References were compared exactly | A canonically equivalent reference names the existing merchant. Any other new one is refused if it equals another after NFKC, with all spaces, dashes and quotation marks unified |
| One revocation with a mistyped merchant left the other rows' keys valid | A request applies all of its items or none | A refused request of revocations is halved, under IDs that depend only on the positions, so a repeated run replaces no key twice |

One request for each merchant would take thousands of requests without any mistake. Grouping by the listed merchants would change the IDs' contents between runs. While a gateway group is down, a refusal looks like any other
unconfirmed request, so the other revocations of its request still wait.

**Rejected.** More spellings of the terminal's column: the next one would fail in the same way. Treating a similar reference as the same: NFKC also merges `m²` and `m2`, so the user decides.
Letters of different scripts that look alike are not detected; no editor exchanges them by itself.

Of 67 variants of a sample, as spreadsheets and people save them, none was misread. The first fix refused the one with decomposed accents, which now matches.

**Cost.** A revocation is sent twice, and the second time changes nothing.

**Tests.** `RegistryFileTest`, `AcquirerApiTest.importAppliesEachRevocationOnceBesideARefusedOne`, `importGivesNoMerchantTheKeyFileOfAnEarlierOne` and `importSendsItsRevocationsWhateverHappensToOtherRows`.

**After a short outage.** A further tester had a gateway group return while the command retried. The second pass then sent a merchant's change first, and its refusal ended the import before the terminals' revocations. A refused change now stops only the later changes. The test is `ImportRequestsTest`.
