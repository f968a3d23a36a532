# A frozen account was emptied through reversals

**Found by** an independent tester (a model). An owner named a second key of its own as its reversal key, and took a payment from a colluding payer. After both keys were frozen, the second one reversed
that payment, and the debt was paid from the frozen balance.

**Cause.** Three gaps. The ledger checked a restriction only if the signer was the payee. Any key can be a reversal key. And a late reversal is a debt, which any available balance paid, so a frozen
merchant could do the same with its API key at an honest acquirer.

## Fix, from rules version 6

1. `AccountAuthority` is the one place that decides who acts for an account. A restricted signer reverses, refunds and captures nothing.
2. After a payment's window, only an acquirer that the issuer has registered debits a restricted account. Another reversal key reaches only that payment's reserve.
3. A frozen balance pays no debt. The reversal is recorded as before, and the unfreeze pays it. Restoring a snapshot no longer runs the payment of debts, which would have preceded the frozen owners.

## Rejected

- Requiring a registered acquirer inside the window too. That was the first fix, and a second tester showed that a recovered merchant then kept a failed tap for ever.
- Refusing a late reversal of a frozen merchant: its terminal would repeat it for months, and the ledger promises never to refuse one.
- Refusing a frozen merchant's refunds at the gateway: a reversal inside the window returns the same money to the same payer, and must stay for failed taps. Both take only that payment's reserve.

## Cost

A shopper whose tap is reversed after its window waits for the unfreeze.

## Tests

`RestrictedAccountTest`, of which five cases failed before. `OwnerDifferentialTest` has the debt rule in its model, and now registers its acquirer. The history checker reports a debt that a frozen account
pays, and `HistoryCheckerOwnerTest` has that mutation.
