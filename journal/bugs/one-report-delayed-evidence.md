# One report delayed the evidence against an equivocator

**Found by** an independent tester (a model). An owner settled 66,000 small spends, got one vote for a spend of all their coins, and reported 1,024 copies of it. Another owner's evidence had not appeared 60 s later.

**Cause.** The watchtower queried the ledger for each copy. Each query read all 528,000 overlapping ranges in one task, on the mirror's only lookup thread and then on the primary's event loop.

**Fix.** Both sides, because a public ledger also answers that query for anyone.

- `ConflictScan` reads 4,096 ranges in a step, and each step waits behind the other queries. It drops repeated spends, and answers after 8 s with what it has, so that repetitions do not pile up.
  The mirror no longer stops at 65,536 ranges of an input, and its `find_overlaps` stops at the first overlap.
- `ConflictQueue` keeps a repeated vote once. Owners take turns, and each is in one query at a time. That also covers an owner whose wide spend arrives through a gateway.

**Rejected.** Stopping once the reported voters are covered: the attacker's voter is in none of the certificates. A fixed limit on the ranges: small spends could hide a certificate behind it.

**Cost.** A spend that shares a query with a wide one waits for that scan. The conflicts of one owner are fetched eight at a time instead of 64.

**Tests.** `MirrorConflictTest`, `WatchtowerNodeTest`.
