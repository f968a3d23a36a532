# The load generator

## Problem

The generator's CPU counts toward the cost of a transfer, it must sign during the run, and it must hold 40 million
wallets and a history that fits neither one machine's memory nor a download.

## Decisions

| Question | Choice | Alternative and why not |
|---|---|---|
| Wallet state | Primitive arrays: 44 bytes of key data, about 140 per lock with the ledger's Merkle pages, 12 for the rank and offset. A proof is built per tap. | An SDK `Wallet` each has a log and an object graph. A stored proof is about 800 bytes. |
| Terminals | The production `TerminalHost`, one per load thread | Calling the gateway client directly would omit two log writes and the reversals, which are part of the latency and of overload. |
| Division among workers | By partition key, keeping only generated keys that fall in the worker's range | By wallet index, every worker talks to every gateway and must check every ledger partition. Rejection costs one extra key generation per additional worker of a committee. |
| Popularity | The inverse of a continuous power law | An exact Zipf table takes 8 bytes per wallet and a binary search per tap. |
| An attempt that cannot be sent in time | Counted as timed out | Skipping it hides overload; sending it late makes the backlog unbounded. |
| Worst window | Starts at every second | Fixed windows halve an outage that straddles two of them. |

## Costs

Measured on the shared 32-core machine while it was busy; `verify_us` was 48 to 71 in these runs.

| Step | CPU |
|---|---|
| Signature with an imported Corretto key | 13 us |
| Key import and signature | 26 us |
| Public key from a seed (BouncyCastle) | 50 us |
| A load thread, per signed tap, at about 11,000/s | 43 us |

Each load thread therefore keeps the imported keys of its 65,536 busiest wallets. Corretto's native library exports no
function that signs from a raw key, so the import cannot be skipped for the others.

## Wrong guesses

- **A warm-up that ramps for most of its length.** The JIT compiler only sees the real batch sizes at the full rate. On
  one-core machines the rate accepted by one committee still doubled during two minutes of load after a 70 s warm-up.
  The ramp now ends after at most 60 s.
- **The drain can end when the ledger is idle.** Gateways pause between attempts to complete reversed taps, so those
  taps looked stranded. The drain also waits for the local gateways' completion queues.
- **The first chaos run would show the safety bugs.** It had no violation, and a success ratio of 0.47 on an overloaded
  machine. It showed two feedback loops instead. The gateway's limit on payments in flight shrank whenever latency was
  high for any reason. And pending reversals shared the terminal's bound on taps in flight, so a stalled ledger closed the
  gates: 325,000 taps were refused without being sent.
