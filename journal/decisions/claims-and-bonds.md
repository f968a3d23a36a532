# Partial payment, claim ranks and bond shares

## Problem

One overlapping coin turned a whole payment into a claim, while the lock kept the rest for the cheater. The cheater could then dilute the bond with claims to itself: victims of 99,999 got 990 each.
A released bond went to the operator's voting key, which all its nodes hold.

## Partial payment

The unspent coins cannot come from the list of conflicts, which stops at four, nor always from the lock's interval set, which merges gaps beyond 1,024. The interval set is used while its length
equals the spent amount, and the lock's history otherwise. Ignoring merged gaps would bound the work, but a cheater could then hide nearly a whole lock in one.

A certificate with a reclaimed lock and no overlap is still refused whole. Nobody equivocated, so there is no bond to claim from.

## Rank

One option is to rank first the claims that an acquirer *signed* as accepted. The ledger instead logs that a bundle came over a TLS connection of an organization that runs gateways. This needs no new key, and covers
released gateways and their stored outboxes. The cost is that an auditor sees the rank in the export but cannot verify it. A later submission by a gateway promotes a claim; otherwise the cheater would submit its victims' certificates first.

Claims of the first release join the first rank. Their gateways already have receipts and would never promote them.

## Shares

Returning a bond in proportion to all postings makes a top-up pay for earlier claims. So each payout scales the shares that exist at that time, with the running sum rounded so that they add up exactly.
The first release froze a convicted operator's bond for ever. Its remainder can now be released once no claim is pending or possible.

## Committees

Only partition 0 has the bonds, so it publishes the list of underbonded committees when that changes. A copy of all bonds in each partition would reopen a committee one batch sooner, at the price of a broadcast for each posting.

## Naming every equivocator

Comparing only four conflicts let a cheater put four one-coin conflicts of an unbonded operator in front of a conflict of 90,000: the victim got nothing, and the bonded equivocator was not convicted.
Reading every conflicting certificate costs up to a 4 MiB log record each. Instead, each history record holds its certificate's voter mask, for 2 to 5 more bytes, and only a certificate that adds an equivocator is read.

## Length of the window

A window of exactly the accept margin ended up to one batch and 5% too early, so a cheater's own claim took the whole bond before a timely certificate arrived. The default now covers both.
Deferring only the second rank would pay the victims 92 minutes sooner at the default settings, but timely first-rank claims would still fall into different windows.
