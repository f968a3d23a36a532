# Evidence with a node down

## Problem

With one ledger mirror stopped, evidence against a respend took 21 s if the first certificate had gone only to the ledger. The
watchtowers had never seen it, and the ledger answers nothing while its log waits for the mirror.

## Decision

Two changes, because each alone leaves a case:

- The ledger reports to the watchtowers what no gateway submitted. This covers a dead primary too, but only while the index
  holds the certificate: 15 s under peak load, and not across a watchtower's restart.
- `find_conflicts` answers from the committed part of the log without waiting. This covers any age, but needs the primary, and
  a conflict refusal to prompt the question. Following settled spends makes that refusal certain where 2k-n is below 3.

Forwarding every certificate would double the watchtowers' load for nothing. A mirror has no state from which to answer.

One case remains: the first certificate has left the index, and either the primary is down or the mirror is down and no guarantor
refused the second spend. Evidence then waits for the partition.

## Large anonymous reports

A report of 4 MiB can hold about 40,000 signed roots, which were verified in one task. That held a worker for seconds, and all other
anonymous reports were refused meanwhile. A smaller size limit would have broken released callers. Reports are now verified in
slices of 128 votes, one slice at a time, with connections taking turns.
