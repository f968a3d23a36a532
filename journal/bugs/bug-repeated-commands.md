# A repeated command took effect twice, or reported what it did not do

**Found by** independent testers (models).

| How it showed | Cause |
|---|---|
| With a full or closed stdout, `account transfer`, `account issue`, `wallet send` and `acquirer rotate-key` ran twice | The retry record was deleted before stdout was checked |
| Two overlapping transfers both succeeded, and one was made | The second took the first's record for an abandoned one |
| `wallet pay` charged twice after Ctrl-C, and exited with 1 on a full disk although it had paid | It had no record, and a failure of `close` replaced the result |
| `operator leave` reported a release that it had not made | Its repetition bypassed the record, which stayed |
| `node replace all` could not be repeated | A refusal in step 3 deleted the record |

**Fix.** `CommandExecution` has the logic once. It holds a record's lock until the command ends. Writing a result throws if stdout fails. The record is deleted
last, in a shutdown hook that also sets exit code 0, so SIGINT cannot separate the two. A failure after the written result is a warning. A refusal does not
end a half-done operation, and a wrong key does not end a resumed one. SIGKILL between the deletion and the exit still gives code 137 after a written result.

`wallet pay` stores the signed payment before it submits it. The next run lets the terminal finish its reversals and asks the ledger. If the ledger
does not know the spend, it was never sent or is in a gateway's outbox, and submitting it again is right in both cases.

`node replace` waits until the new nodes are voters. The first version also waited where fewer than four nodes leave no spare, which an independent
tester (a model) found; it now asks for another node at once (`ReplaceNodesCommandTest`).

## Every command that changes anything

| Commands | A repetition |
|---|---|
| `wallet fund`, `send`, `pay --amount`; `account issue`, `transfer`; `bond post`, `release`; `operator register`, `leave`; `committee register`; `shard split`, `merge`; `node add`, `replace`; `merchant revoke-key` | Continues from its record |
| `acquirer rotate-key` | Continues from the `.next` file, under the same rules |
| `merchant payout`, `refund`; `wallet sign`, `pay --invoice` | Has the caller's ID |
| `wallet restore`, `sync`, `reclaim`, `sweep`; `merchant create`, `revoke-reversal-key`; `acquirer register`; `operator retire`, `announce`; `committee retire`; `policy`; the changes of `access`; `shard move`; `node drain`, `remove`, `recover`; `certificate revoke`; `cluster up`, `down` | Reaches the same state |
| `account create`, `access create-key`, `acquirer create-identity` | Reads the existing key |
| `wallet create`, `operator create`, `cluster generate`, `cluster kill`, `init`, `keys backup`, `keys restore`, `shard reopen` | Is refused once the first run has had its effect. The files of a killed `generate`, `operator create` or `init` must be removed by hand |
| `certificate renew`, `replace-ca`, `reset-ca`; `cluster restart` | Renews, replaces or restarts again, which is safe |
| `merchant api-key`, `report`, `endpoints`, `events --cursor-file` | Replaces its file atomically; the cursor only after the events are written |

**Cost.** An equal concurrent command exits with 3. `wallet pay` writes and deletes one more file, and after an interruption it needs the ledger. A `.retry.lock` file stays in the directory.

**Tests.** `RetryRecordTest` has the rules. `RepeatedCommandTest` kills each command of the first two rows after each file that it writes, closes its stdout, and runs it twice at once.
It does the same to most commands of the next three rows, and to `certificate renew`. The rest were checked by reading.
