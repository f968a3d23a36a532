# One operator's announcements stalled the ledger

**Found by** an independent tester (a model). With 230 announcements a second, the ledger sealed 2 batches in 55 s, and a failed tap's money took more than 40 s.

**Cause.** A node writes and syncs its whole table on the event loop for each announcement, and nothing limited their rate.

**Fix.** `AnnouncementLimiter` gives an administrator a burst of 32, then one every 10 s, and four open calls, because even a repeated announcement polls the mirror. The issuer is exempt, so a thief of an
administrator's keys cannot delay the reset.

**Rejected.** Writing the table off the event loop: every other node would still adopt, sync and reconnect at each poll, and a node must not serve an announcement before it is durable.

**Cost.** A script that makes more than 32 changes to one operator waits 10 s for each further one.

**Test.** `AccessReplicasTest`.
