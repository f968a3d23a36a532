# A hedge that can still finish

## Problem

`WideOutageTest` requires 99% success from one second after a site is lost. Over ten seeds it averaged 0.992, and two seeds missed, so any change to the simulation's random draws could fail it.

The failures were each terminal's first tap at the paused gateway. A terminal hedged after 150 ms or twice its last latency. With latencies of 72, 85 and 109 ms (10th, 50th and 90th percentile),
most hedges left after 160 to 210 ms. A payment through another site took 100 to 130 ms, so most hedges after 180 ms ended past the deadline of 300 ms.

## Options

The second column is the success in the three seconds that the test measures. The last two are for a gateway bottleneck at three times its capacity. All are from six seeds of the simulation, except the first figure.

| Rule | After the site's loss | Goodput in the overload | Success in the fourth second after it |
|---|---|---|---|
| Twice the last latency, at least 150 ms | 0.992 on average (ten seeds) | 918 to 1,077 | 0.75 to 1.0 |
| 150 ms while the last latency is at most 120 ms | 1.0 in all | 942 to 1,067 | 0.83 to 1.0 |
| The same, but not while the terminal follows advice. **Chosen** | Only the test's own seed was run | 980 to 1,126 | 0.81 to 1.0 |

Above 120 ms, a hedge at 150 ms would duplicate many ordinary payments and could hardly finish. During an overload the old rule stays, because each hedge adds load. The overload figures differ by less than their spread.
