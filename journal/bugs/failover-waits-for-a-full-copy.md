# A failover with millions of locks takes longer than 5 s

**Shown by** `ControllerTest.signsAgainWithinFiveSecondsIfTheCopyIsLong`, which was an expected failure. [Standby copies](../decisions/standby-copies.md) fixed it later.

**Cause.** A shard signs again only when its new third member has copied every record. The committee's other operators vote meanwhile.

**Failed attempt.** With `fail_over_to_survivors` as the default, the test passes. A simulation then killed the primary and, 8 s later during the copy, cut the power of both survivors, of which one lost its disk.
That is within the fault model. With the copy first, the shard recovered from the two remaining disks. With the survivors first it did not sign again: one disk holds the newest votes, and nothing shows that it was not rolled back.
Its locks would wait for their fallback time, which is worse than the pause, so the change was undone.

**Not built.** A third member that logs new votes before it has the history would keep three copies of each. Recovery would then have to combine disks of different epochs, which changes the rule that prevents a second vote.
A [standby copy](../decisions/shard-controller.md) on the spare node needs a third more memory.
