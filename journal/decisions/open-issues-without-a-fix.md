# Known issues that were examined again, and what a fix would take

Each of these has an expected-failure test. The options were weighed by reasoning, and none was built.

## Two copies of a wallet pay one request ID while the ledger is unreachable

`WalletScenarioTest`. [No protocol](ledger-registers-transfers.md#why-the-rest-has-no-fix) both sends without the ledger and pays once, so a fix gives up one of two documented promises.

| Option | Result |
|---|---|
| The home of the payment ID decides a transfer's owner and request ID | Closes the case only if both copies use one acquirer within 15 minutes. A wallet may use any acquirer, and trusts no gateway |
| A transfer stays pending until the ledger has registered it | Closes it, except beside release 0.4.0. Every transfer then stops while the partition of its owner's account is down |
| The same, but only for a request ID that the caller has chosen | Closes it as well, because no copy can draw another's random ID. Transfers without an ID still work in an outage, but payouts and careful callers wait |

The last is the best fix. It needs a flag in the stored transfer of both SDKs, the `UNDECIDED` branch of `TransferSender` and `wallet-transfers.ts`, and a query of the rules version, so that a ledger before version 5 stops nothing.
It withdraws the promise that an open wallet sends during an outage, which the scenarios of both SDKs assert with request IDs. That is a decision about the product.

## A race that becomes releasable waits behind stuck ones

`ReturnScheduleTest`. When an operator comes back, only its statements tell which of the waiting spends it releases. Each attempt is a release at every operator, and a partition allows 24 failed ones in five polls.
So one releasable spend among 5,000 can wait for 17 minutes with batches of 30 s (calculated). If more than one in eight is releasable, the returns pay for the further attempts, and the rate grows by itself.

Meeting the deadline takes one attempt for every stuck spend within two batches: 330 releases a second for 20,000 spends, at 60 operators each. Retrying a spend once for each operator that has never answered for it would bound the total.
But in an overload different operators answer each time, and [such retries](../measurements/where-the-time-goes.md#run-4) once reached 2,900 releases a second. `refusedSpendsAreRetriedAtABoundedRateUntilTheyBeginToReturn` forbids them.
A cheap fix would keep each spend's statements and ask only the missing operator. That needs about 60 signed statements for each spend in the ledger's list. Only an owner who has signed its coins twice has such spends.

## Watchtowers forget certificates in a long outage of a partition

`WatchtowerNodeTest`. The evidence is late and not lost, because both certificates are in outboxes and meet on the ledger. Any fixed memory has such a bound.
Removing it takes an index by lock of all unsettled certificates, on the disk of a watchtower or of the gateways' outboxes: 15,000 writes a second for each partition that is down, and a lookup for each reported spend.

## A tap that a terminal's crash left undecided waits for the ledger's lookups

`TerminalHostTest`. The terminal's bytes [equal those of a backup](../bugs/restored-terminal-reverses-taps.md) whose tap was accepted, and the gateways have seen the same requests in both cases.
Only a record of the acceptance outside the terminal tells them apart. The gateways could store it instead of the ledger, but they would have to keep every tap's record for as long as a backup can be restored, which is what the ledger is for.
The shopper's money is delayed and not lost.

## More taps fail in an outage than return in two batches

`ReturnDeadlineTest`. Each return needs k votes and a decision of the ledger, so a backlog takes its size divided by their rate, and an outage can be of any length.
Returning coins without votes would be unsafe: their owner may have given a certificate for them to another merchant. [Cheaper returns](../bugs/ledger-loop-under-failed-taps.md) and more partitions raise the limit, and nothing removes it.
