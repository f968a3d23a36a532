# Money in and out by bank reference

## The problem

`account issue` needed the issuer's key online, and credited a repeated bank notification twice, because an operation's ID includes its nonce. No operation destroyed money.
The design was reasoned on paper and then tested; only the chosen options were built.

## Where a mint is decided

| Option | Why, or why not |
|---|---|
| The partition of the account, as for an issue | A repeated notification with another account reaches another partition, which does not know the reference |
| The partition of the reference's hash | Unique, and spread evenly. But the cap would be a sum over partitions, which needs shares that strand a part of it. A revocation would wait for the batch |
| **Partition 0** | The reference, the cap and the revocation have one authority, and a revocation applies to the next mint. The money travels as an ordinary credit, so it arrives at the end of the batch and not at once |

The mints of the whole network therefore share one event loop. The [measurement](../../docs/bank.md#measurements) leaves a wide margin for 10,000 a minute.

## Other choices

- **A redemption's reference belongs to its account.** With one namespace, anyone who guessed a reference could block it by redeeming one unit. It also keeps the decision in the account's partition, beside the debit.
- **A fresh nonce for each attempt.** A nonce derived from the reference, as for payouts, makes a refusal final for the reference. The bank chooses a mint's reference, so it must stay usable after `cap_exceeded`.
  The ledger stores each refusal by operation ID, so the refused bytes cannot be replayed after the cap is raised. The cost is one record for each repetition.
- **The cap limits the sum of all mints.** A daily cap needs no upkeep, but gives a thief a new allowance every day. A cap on outstanding money cannot be kept, because a redemption does not know which key minted its coins.
- **ASCII references.** Unicode has spellings that look equal, and each would mint again. Normalizing them in the ledger would make a replay depend on the JDK's Unicode version.
- **`issued` in a batch's totals is net of redemptions.** The summary's encoding is released and signed, and the equation of each partition stays as it was.
- **The statement reads two lists for each partition, not the export.** A day's export holds every payment, about 190 B each. The lists hold only supply changes, and the redemptions have their own, so that a payout run scans no mints.
  The opening and closing amounts come from the signed headers, so the statement compares two sources.
- **A wallet stores no redemption request.** It moves the missing coins to its own account, which is harmless to repeat, and the ledger knows the reference. A crash can at worst leave money in the owner's account.

## Limits that remain

A stolen minting key can occupy references that the bank will use later, at one unit each. Undoing a mint would need a debit without the owner's key, which no other operation has.
The checker has no issuer key in its facts, so it takes the payer of the genesis bonds, or else the first signer, as the issuer.
