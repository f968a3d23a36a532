# No fallbacks to older methods

## Problem

Release 0.2.0 ran beside programs of 0.1.0 in any order: it served their methods, and called them after `UNKNOWN_METHOD`. The assumption was
that an older answer is a less detailed one. In four places it was a wrong one.

| Fallback | Result |
|---|---|
| Method 401, which does not name the tap | An earlier purchase could be undone |
| A plain vote instead of a reversal mark | The reversal was reported as final, and another gateway group then accepted the payment |
| Spend statuses instead of spend details | Paid refunds were listed as owed |
| A peer without the copy method counted as copied | A gateway with an empty disk was ready |

Unit tests asserted the weaker answers as the intended ones, and the rolling upgrade test passed.

## Options

| Option | Result |
|---|---|
| Repair each fallback | An old node does not have the information. Each answer would need a state for "unknown", in both SDKs and the HTTP API |
| A setting for each, like `require_named_reversals` | The default stays unsafe |
| Delete them, and upgrade from the previous release only | Chosen. It removed 700 lines net, tests included |

`UNKNOWN_METHOD` is now retryable, so a node that lacks a method is handled like one that is down, by code that the fault tests already cover. The cost is that
a call to such a node fails only at the caller's timeout, and that a network of 0.1.0 upgrades twice.

## What stays

Whatever reads stored data stays, including the ledger's rules version 1, which an old log needs for its replay. Ledger methods 314, 318 and 321 stay
because programs of 0.2.0 call them directly.
