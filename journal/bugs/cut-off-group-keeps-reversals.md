# A group without guarantors kept failed taps' money

**Found by** an independent tester (a model). One of two groups lost its route to the guarantors. It reversed its taps, and none of their money returned in 45 batches.

**Cause.** Only the peers of a gateway took its reversals over.

**Fix.** A gateway that reaches no quorum or no ledger asks every other group of its acquirer to complete the spend, with the method that wallets use (`CompletionForwarder`). It keeps the reversal:
two groups that both lack a quorum would otherwise hand it to each other and both finish. A first version asked only one group, and a tester cut two of three off.

**Cost.** During an outage of the operators, each group also stores some reversals of the others. A gateway forwards at most 320 a second.

**Test.** `GatewayReversalTest`.
