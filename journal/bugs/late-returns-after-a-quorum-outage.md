# Most failed taps returned late after an outage of the quorum

**Found by** an independent tester, a model, on separate processes. With batches of 1 s, the only guarantor was down while 250,000 taps failed and were reversed. Without any other load, 52 to 73% were not back 15 s after its return.

## Cause

The spends had left the gateways' memory, so all came from the ledger's list. A gateway asked for a page of 512 five times a second, which allows three gateways 7,680 a second, whatever capacity was free.
While the list had due spends, the gateways also returned none from memory, so those aged onto the list too.

## Fix

A gateway asks as often as its rate of returns allows, and spends in memory get what the list leaves of that rate. [Returning in bulk](../decisions/returning-in-bulk.md) has the other changes, what was rejected, and the costs.

## Test

`BulkReturnTest.oneGatewayReturnsTheListOfAnOutageWithinTheDeadline` left 6,548 of 42,000 spends without the fix.

## Still open

Each failed tap needs one vote of k operators. `ReturnDeadlineTest` keeps its expected failure, in which 10,200 taps meet guarantors that can vote at most 9,000 times before the deadline.
A release of a whole range could return adjacent taps of one lock together, which would pass that test with its 200 payers. Among millions of wallets it would gain nothing, so it was not built.
