# What a terminal logs

## Problem

A terminal logs an intent before it sends a spend and logs the acceptance before it opens the gate. The load generator runs
the same class at 120,000 taps a second, on a disk that allows about 2 kB of writes per transfer for all roles. A whole payment
is about 1 kB with a million locks in a batch: 640 bytes of Merkle path and 180 of signed header.

## Options

| Intent record | Bytes per tap (from the encoding) | Verdict |
|---|---|---|
| The whole payment and the credential | about 1,150 | Over half of the disk budget, and it writes a secret into the log |
| The spend ID | 40 | A reversal needs the spend itself |
| The signed spend | about 200, and 6 for the acceptance | Chosen |

An intent's ID is its log position, so the closing entry is a varint and the oldest open ID says what may be deleted. A failed
tap needs no write at all: whatever is open at a restart is reversed.

The cost of the choice is that a reversal after a restart has no lock proofs. The gateway needs them to complete the reversed
spend, and without that the shopper's range would stay locked until its wallet recovers it or the fallback time comes. The
first version accepted this. The terminal now fetches the proofs from the ledger, which a reversal needs to be up anyway.
(That lookup later moved to the gateway alone, which shares one query between the spends of a lock.)

## Batching and timers

The host writes at once when idle, and otherwise at most every 2 ms. All taps of one write go out in one call per gateway,
so the flush interval also sets the network batch. One 5 ms timer scans the taps in flight for deadlines and hedges.

A counter would be cheaper than a random nonce, but a predictable payment ID lets a fake terminal collect a payment now and
replay it at the real gate later. The nonce stays random.

## Overload

Every tap that a gateway refuses must be reversed, so overload creates more work. Three bounds contain it: hedges are limited to
a tenth of the taps, at most 1,024 reversals are in flight with backoff, and at a million pending reversals the host refuses taps
itself, which needs no reversal. An adaptive throttle that would refuse earlier was designed and not built: each variant on
paper turned a 100 ms burst of refusals into a second or more of lost taps.

The first bound was 100,000 for taps in flight and pending reversals together. In a chaos run with the ledger down, reversals
filled it, and the host refused 325,000 taps in 50 s although the gateways could accept: the bound had put the ledger on the
payment path. The two are now bounded separately, and reversals beyond the first 50,000 wait without their lock proofs.
