# A tap was charged although `submit` threw

An independent tester (a model) closed a busy Java terminal, and filled its disk. Some taps whose `submit` threw stayed paid.

Their acceptance was durable, but the event loop stopped before its callback. `close` did not wait for taps. On a full disk, recovery kept the complete
records of a failed commit, and one failing write could halt the loop before the previous one was reported.

`close` now waits for each result. The intent log writes one record at a time, and every log removes a commit that failed. In both SDKs, a commit whose
seal cannot be written is still reported, and only later ones fail. A process that dies between the write and the report still leaves the tap paid; the two cannot be atomic.

`close` can take as long as a tap's timeout, and intent commits are no longer pipelined. `TerminalHostTest`, `IntentLogTest` and `terminal.test.ts` show it.
