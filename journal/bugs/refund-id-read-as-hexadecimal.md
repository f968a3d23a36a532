# A refund ID that was a string was read as hexadecimal

An independent tester (a model) read that JavaScript's `refundId: "1042"` is sent as 0x1042. Its repetition over HTTP would pay again, and refund 4162 would be dropped.

The 64-bit encoder called `toString(16)` on any value. It now refuses what is no `bigint`, as the encoder of amounts does. `codec.test.ts` shows it.
