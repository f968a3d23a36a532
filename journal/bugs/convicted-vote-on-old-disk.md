# A gateway on an old disk counted a convicted vote

**Found by** an independent tester (a model). Two gateways learned a conviction while the ledger and the third were down. One returned on an old disk
beside the third, and accepted a payment with the convicted vote.

**Cause.** The ledger's answer stood in for the missing peer, although a conviction takes effect before it reaches the ledger.

**Fix.** While a peer is down, a starting gateway also reads the watchtowers' feeds, which store evidence before they publish it. One of each group suffices if
the other peer has never been without a peer. Otherwise it needs all.

**Cost.** A gateway that starts while a peer and those watchtowers are down takes no payments until either is back.

**Test.** `GroupStateTest.ledgerDoesNotReplaceThePeerThatHoldsAConviction`.
