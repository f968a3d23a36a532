# Repeatable commands

## Problem

`wallet send` reported a timeout as retryable, and its repetition sent the money again. Reading every command for the same
shape found six more: `wallet fund` (with `--issue`, money was created twice), `bond post`, `shard split`, `shard merge`, `node add`
and, in the SDKs, `fund` and `Ledger.apply`. Each chose something anew at every run: a nonce, the next coins, the middle of a shard, a
node's name. `wallet restore` and the registrations had the opposite fault: their repetition failed.

## Options

| Option | Result |
|---|---|
| Mark the error as not retryable | True, but the user still has to find out what happened, and a killed command prints nothing |
| Print a nonce to pass to the next run, as `bond post` did | A retry loop repeats the command line and does not read the message |
| Treat a send as a repetition while an equal one is pending | Sends twice if `wallet sync` or background maintenance settles it between the runs |
| Derive the nonce from the arguments | Nobody could send the same amount to the same key twice |
| Store the choices before the first effect, and delete them once the outcome is printed | Chosen: `RetryRecord` |

A repetition and a new, equal command cannot be told apart. The record decides for the repetition, because a missing send can be
made later and a second one cannot be undone. The output says that it resumed, and `--request-id` removes the ambiguity.

The SDKs' `send` does not guess. Its pending result is not an error, and programs were told not to repeat it, so a guess would drop
next week's equal payment. It takes a request ID instead. `fund` does guess, since a wrong guess only leaves the owner's money in the
account. It stops once the wallet has paid from the lock. An ID without a final result does not expire.

## A wrong turn

An interrupted call of the Java SDK first got a non-retryable code. The commands map such a code to a refusal, which deletes the
record although the outcome is unknown. Only `send` without an ID converts the code now.
