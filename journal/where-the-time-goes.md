# Where the time goes at full size

## The question

One machine cannot run 60 operators at more than a few thousand taps a second. So: at which rate does today's code stop carrying
36-of-60 with 40 million wallets on the planned fleet, which role and thread fills first, and in which stage does a tap wait?
Does the harness set up and check a run of that size in the extrapolated times?
