# Claims can have the wrong rank

**Found by** a model that compared the manual with the promises. Neither case is fixed.

**A cheater with a merchant's API key shares the first rank.** Its certificate reaches the ledger through a gateway, pays another key's account, and can arrive first. A victim's looks the same, so no rule of the ledger can separate them.

**An acquirer that joins ranks second until the ledger restarts.** The ledger knows a gateway by a CA in `network.json`. The manual requires that restart before the first payment, and nothing enforces it.
A fix needs the acquirer's CA on the ledger, or a gateway that refuses payments until each primary recognizes it. Neither was attempted. `ClaimTest.claimOfAnAcquirerThatHasJustJoinedRanksFirst` is expected to fail.
