# A final refusal of a payment that settles

## A forwarded tap

**Found by** an independent tester (a model). A tap went to another lane's gateway, which paused while the terminal's key was replaced. The second attempt met the revoked key, the caller got
`unauthenticated` with `"retryable": false`, and the first attempt settled. That hit 8 of 12 taps.

**Cause.** After an attempt without an answer, the forwarder weakened only `reversed`. But `unauthenticated` also depends on the time, and rules out no earlier attempt.

**Fix.** It becomes `pending`, with that reason. A forwarded reversal had the same fault, and now gets the retryable `unavailable`. Every other final code rests on the request's bytes, or on a fact that holds for all attempts.

## A wallet's request for a certificate

**Found by** the black-box audit, in which a transfer settled although its last answer was `conflict`.

**Cause.** Such a request skipped the ledger's verdict, because both SDKs take its refusal only as advice. Any other client would take it as final.

**Fix.** The exception is gone: without a fact the outcome is `pending`, with the code as its reason. Both SDKs take that reason as the same advice. A paid transfer is `pending` too, because a wallet
trusts no acceptance without a certificate, and the reason makes it ask the ledger. The simulation's check of final refusals now covers these requests.

**Cost.** One ledger query for a refused transfer, and one more call for its reason. A wallet of 0.5.0 ignores the reason. It keeps a transfer pending until the ledger or k operators prove the conflict, or the lock expires.

**Tests.** `LaneForwardingTest` (the two tests with a revoked key), `RefusalFactTest.requestForACertificateGetsAFinalRefusalOnlyWithAFact`, and the TypeScript wallet's scenarios, whose gateway now answers `pending`.
