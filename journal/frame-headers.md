# Frame headers exhausted a node's heap

**Found by** an independent tester (a model). 4,000 anonymous connections each sent one header, and a guarantor with 256 MiB exited with `OutOfMemoryError`.

**Cause.** Connection i was granted 1/i of the request budget, and no share was taken back, so the total grew as the harmonic series.

**Fix.** Equal shares end at twice the budget. Beyond that, a connection has one request of at most 1/16,384 of the budget, which is less than its TLS session takes.
Allocating the body as it arrives was rejected, because a client can send the bytes too.

**Cost.** While clients hold twice the budget, larger anonymous requests get `OVERLOADED`. An incomplete frame holds its share for at most 30 s.

**Test.** `RequestBudgetTest.shouldBoundTheSharesOfConnectionsThatOpenOneAfterAnother`.
