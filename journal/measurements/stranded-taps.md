# The taps that two earlier builds stranded

## Problem

[audit.md](audit.md) records 19 stranded failed taps at c94756b and 12 at b11b5ee. The histories were gone, so it only
inferred three causes: early forgetting at the guarantors, taps that a cheater's terminal never sent, and the TypeScript
wallet's missing recovery. A fourth, unknown cause would still be in the code.

## Experiment on those builds

Both commits were built again, with print statements only: the checker printed each stranded spend, and the gateway of
b11b5ee each completion that it gave up. One run each, on a shared 32-core machine.

| Commit | Run | Failed honest taps | Stranded | What they were |
|---|---|---|---|---|
| c94756b | `mixed` with the HTTP and TypeScript clients | 26,288 | 9 | All TypeScript taps, with no vote and no reversal. In the client's event file each is `begun` and then `aborted`: the process was killed between the wallet's signature and the terminal's intent |
| b11b5ee | The faults of `mixed` at 4-of-5 without an equivocator, 14,000/s on 10 cores | 58,102 | 126 | All at the cheater's terminal, with no vote and no reversal. None was among the 2,146 completions that gateways gave up |

The second run is a deeper overload than the original, which had 30,000/s on 32 cores. Its stranded taps are the honest
follow-up payments of the race and replay scenarios; 121 of the races' were refused. An overloaded terminal refuses a tap
before it stores an intent, so only a wallet can recover the range, and those owners run none.

So two of the inferred causes are real, and **early forgetting stranded nothing in either run**. The original 19 and 12 cannot
be examined, so this shows the causes under the same conditions, not of the same taps. The TypeScript wallet has recovered such
ranges since 9d6b60c. The second cause was a defect of the benchmark, which no longer counts those taps as honest.

## A strict simulation

The network simulation could not have found a stranded tap in two ways. It excused every tap whose own wallet had signed the
coins again. And its locks expired within 95 s, so the reclaim returned every stranded coin before the final audit.

Now half of the seeds have locks of an hour. Where 2k-n is at least 3, a wallet that kept its disk has no excuse: each failed
tap is back 15 s after the faults, and every coin is usable at the end. A new fault cuts off a site.

## What it found

One stranding in 300 seeds that had only overload, site loss and a few other faults, at 5-of-7 with two erratic colluders:

| Time | Event |
|---|---|
| 7.0 s | Tap T is refused for overload. Its terminal cannot get the reversal through |
| 21.2 s | The wallet finds no reversal and no record at the guarantors, and signs S to itself. The gateways refuse S for overload |
| 23.9 s | The ledger voids T, and a gateway starts to complete it |
| 24.1 s | T gets two honest votes, and S three. Neither has a quorum, and the range waits for the fallback time |

The probe cannot exclude this, because it is a check before an act. A split of four and three does the same without any
colluder. The wallet now reads the ledger and probes before each attempt of S, which narrows the race to one request. It does not
close it. That needs a ledger rule which adds up the votes for a voided spend and for a spend to the owner, since both return
the coins. Until then the result is a delay and not a loss.

After that change, 400 such seeds had 144,352 failed taps, and none of an intact wallet was stranded.

A second case came from seed 1 of the ordinary scenario, at 5-of-7 with honest operators. A wallet's transfer of 56 had four votes when
the wallet lost its disk. Only the wallet had the spend's bytes, and guarantors keep only its ID. So nobody can complete it, and three
clear operators cannot certify another spend. The restored wallet shows the coins as held by operators until the fallback time. A tap
does not have this problem, because its terminal keeps the bytes. The audit allows this case for a wallet whose disk may be lost.
