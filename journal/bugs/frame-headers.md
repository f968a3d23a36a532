# Frame headers exhausted a node's heap

**Found by** an independent tester (a model). 4,000 anonymous connections each sent one header, and a guarantor with 256 MiB exited with `OutOfMemoryError`.

**Cause.** Connection i was granted 1/i of the request budget, and no share was taken back, so the total grew as the harmonic series.

**Fix.** At twice the budget, the connections that hold the most are closed, and their buffers freed at once.

**Failed attempt.** Ending the equal shares at twice the budget bounded the heap, but a tester (a model) then locked other clients out with 52 headers.
Allocating the body as it arrives was rejected, because a client can send the bytes too.

**Cost.** A connection that holds over twice its share can be closed.

**Test.** `RequestBudgetTest.shouldBoundTheSharesOfConnectionsThatOpenOneAfterAnother`.
