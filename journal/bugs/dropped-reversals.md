# Terminals dropped reversals, or never delivered them

An independent tester (a model) left shoppers charged for failed taps in seven ways.

| Cause | Fix | Test |
|---|---|---|
| Another network refused the spend as invalid, which ended its reversal | An intent records its network, and `open` refuses another. An older intent is kept while its signature does not verify | `TerminalHostTest` |
| A terminal stayed at the gateway that lacked the new reversal key | Every round without progress changes the gateway | `TerminalHostTest` |
| A reopened terminal waited for payment lookups | A failure is logged, so only a tap that a crash left undecided needs them | `TerminalHostTest` |
| 256 large payments got `body_too_large`, which means "done" | Batches may have 4 MiB, and get `batch_too_large` beyond | `HttpApiTest` |
| TypeScript batches exceeded the wallet API's limit | They are bounded in bytes | `terminal.test.ts` |
| A key that was revoked during a request got 402, which means "done" | It gets 401 | `ApiErrorTest` |
| `wallet sync` did not open the terminal of `wallet pay` | It does, with the API key that is stored until the reversal is delivered | `walletSyncDeliversTheReversalOfAFailedWalletPay` |

Intent records have version 2, and a failed tap costs one more write. A forged intent of version 1 keeps its log from being trimmed.

A reversal that arrives after the reversal window remains a debt. The ledger cannot tell an offline terminal from an idle one, so preventing that would reserve every payment for ever.
