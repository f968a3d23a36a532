# The cost of the fixes of 0.6.0

`gates.json` at 30,000 taps/s for 30 s, on one machine with 32 cores that ran nothing else. Release 0.5.0 and `7668b811` ran alternately.

| Run | Success | p50, p99 in ms | Server CPU for each tap, in µs |
|---|---|---|---|
| 0.5.0 | 1 | 39.7, 92.7 | 421 |
| `7668b811` | **0.403** | 90.1, 387 | 945 |
| 0.5.0 | 1 | 37.6, 63.2 | 388 |
| `7668b811` | 1 | 36.6, 74.8 | 388 |
| 0.5.0 | 1 | 35.1, 54.5 | 374 |
| `7668b811` | 1 | 36.6, 66.0 | 393 |

The two good runs show no cost beyond the noise. **The first run collapsed,** and five failed taps returned late. Its host withheld little CPU time, and its logs were not kept. Release 0.5.0 has
collapsed at this rate before, so three runs neither show nor exclude a regression.

Five more alternating pairs, with `ee0ec397`, had no collapse:

| Code | Success | p99 in ms | Server CPU for each tap, in µs |
|---|---|---|---|
| 0.5.0 | 1 in four runs; 0.9992 with five late returns in one, on a busy host | 55 to 62, and 181 in that run | 362 to 394, median 369 |
| `ee0ec397` | 1 in all five | 52 to 61 | 357 to 385, median 368 |
