# Wallet renewal, recovery and restore

## Renewal without a gap

Coins that move to a new lock cannot pay until it is confirmed, which takes ten minutes at the customer's depth.

| Option | Verdict |
|---|---|
| Move everything at once | The wallet cannot pay for ten minutes |
| Keep two locks with staggered lifetimes | Doubles the live locks of 40 million wallets at all times |
| Move at most half of the funds per step | Chosen: two locks only from the first renewal on, and half of the balance always pays |

The same steps move funds away from a convicted committee and merge small locks. A simulated wallet with 30 s of spendable
life per lock paid every 300 ms for two minutes, and its spendable balance never fell below 49%.

## Ranges that no gateway saw

The wallet spends such a range to its own account once the payment has had `confirmationDepth + 1` batches to reach the
ledger. It reuses the payment's exact inputs. Spending whole gaps would need less state, but a gap can join an unused range to
a raced one, and the guarantors would then refuse both.

This is a deliberate conflicting spend by an honest wallet. If the first one is certified but its gateway cannot reach the
ledger, honest guarantors refuse the second. With 2k - n equivocators it can get a certificate, and the merchant is then paid
from the bond. The delay is measured in ledger time, so a stalled ledger does not trigger it.

The exact inputs have since given way to a probe of the operators: see [wallet-recovery.md](wallet-recovery.md).

## Restore is not a mode

The first design had a flag for restored wallets. Now every lock that the wallet did not create itself is `pending` until
its guarantors have reported its offset. A restore, an incoming transfer and a lost log all take this one path, at the cost of
n calls per incoming transfer.

## Mistakes

- A pending transfer whose coins another spend had taken was never removed, so it blocked every later renewal step.
- A transfer was reported as refused when its last attempt was, although an earlier attempt with a lost reply could still
  settle. Now only the refusal of a first and only attempt is final.
- The test for that showed another: a wallet that had not read the ledger for a long time gave the recipient a lock that was
  about to expire. The new lock's life now starts at the estimated time, capped by the input's own expiry.
- A wallet read the ledger every batch for a minute after each payment. At 120,000 payments a second that is several million
  queries a second. It now reads once per recovery delay. Even the idle read, every five minutes, would be about two million
  calls a second if 40 million wallets were online with 12 committees; a deployment of that size needs wallets that synchronize
  on use (`automaticMaintenance` off) or a cache in front of the ledger. This was not measured.

## Timings

One run each in a warm JVM, against a local 11-process cluster, on a shared 32-core machine with a load average of 90.

| Locks | Restore | Refresh | Reclaim all | One payment | Reopen |
|---|---|---|---|---|---|
| 1 | 29 ms | 4 ms | 8 ms | 0.8 ms | 11 ms |
| 1,000 | 162 ms | 73 ms | 206 ms | 2 ms | 44 ms |
| 10,000 | 782 ms | 480 ms | 1,115 ms | 12 ms | 254 ms |

All of it is linear, and maintenance merges anything above 16 locks. The worst figure was the command line. CPU time of the
whole process, median of three on the same machine:

| JVM options | `version` | `wallet balance --offline` | `wallet pay` |
|---|---|---|---|
| Default | 1.89 s | 4.07 s | 6.17 s |
| Without the Vector API module | 1.89 s | 3.82 s | 6.10 s |
| C1 only and the serial collector | 0.80 s | 1.65 s | 2.83 s |
| The same with a class data archive (25 MB) | 0.70 s | 1.34 s | 2.10 s |
| The same with an ahead-of-time cache (43 MB) | 0.95 s | 1.49 s | 2.23 s |

The guess was that class loading dominates. More than half was the optimizing compiler, working on code that runs once. The
archives gain little more and would have to be written at installation, so short commands use only the two options.
