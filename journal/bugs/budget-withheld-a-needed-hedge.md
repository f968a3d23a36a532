# The hedge budget withheld a hedge from a slowing gateway

**Found by** `SingleStallTest`, whose case of a growing delay failed one tap of 901 after other changes had moved its draws. Two of eight seeds did so.

**Cause.** While one gateway's latency grows through the hedge delay, its answers still arrive just before the hedges', which therefore count as wasted. Three of those used up a terminal's budget, and its next tap got no hedge when it needed one.
A wasted hedge was taken back only if it had taken half the time of the first attempt. The rule is that of 0.5.0.

**Fix.** Two thirds suffice, in both SDKs. In a slow network both attempts take about equally long, so the budget still applies there. All of 16 seeds then failed no tap.

**Tests.** `SingleStallTest`, unchanged, and the hedge vectors.
