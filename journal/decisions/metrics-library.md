# The Prometheus client

## Problem

`runtime.metrics` had its own counters, histograms, label escaping and text format. They worked, but a reader had to audit
them against the format, and a library does the same job.

## Measurement

Prometheus Java client 1.10.0 against the hand-written classes. One thread, a plain loop of 20 million calls, the last three of four
rounds, on a busy 32-core machine with JDK 25. This is not JMH, and the compiler folds the old counter's loop.

| | Hand-written | Client |
|---|---|---|
| Counter increment | under 3 ns | 7 ns |
| Histogram observation, 18 buckets | 8 to 9 ns | 33 to 36 ns |
| First counter and histogram in a JVM | 18 ms | 95 ms |
| First scrape | not measured | 52 ms |

A gateway increments one counter and records two observations for a payment. That adds about 60 ns to 76 µs, or under 0.1%.
The other roles record once per batch. So no measurement forbids the client.

## Choice

`Metrics` keeps its small interface and delegates to the client, with one registry per environment, because the simulator runs many
nodes in one JVM. Exemplars and native histograms are off: they read the system clock or start a timer thread, and a seed must
determine a run. The HTTP exporter is not used, since the admin server already serves `/metrics`.

Names and labels are unchanged. The text differs in ways that a Prometheus parser ignores: labels are sorted by name, and counters,
gauges and bucket bounds are written as `1.0` and not `1`. The console's parser accepts both forms.

## Correction: only the model and the text format

The client's metric classes load `PrometheusProperties` in a static initializer. It opens the file that `PROMETHEUS_CONFIG` names, and the variable
overrides the system property, so a program cannot prevent that. With a missing file, every server and the Java SDK failed to start. `Counter` and
`Histogram` therefore hold their own cells again, and the client still validates, escapes and formats their snapshots.
