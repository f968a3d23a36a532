# The upgrade test counted returned coins twice

`RollingUpgradeTest` failed once on four cores: the shopper had exactly the 3,580 of the canceled taps back, but the cumulative total of the return balance was 5,330.
Probably the wallet had voided its own merge of 1,750, whose coins then returned again.

That total is now only a lower bound. The test also requires that the shopper's account, return balances and usable coins are exactly the funds less the accepted taps.
