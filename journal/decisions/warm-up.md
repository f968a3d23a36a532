# Warm-up before a node is ready

Without a warm-up, 400 to 2,000 taps a second saturated 20 cores. The compilers of about 30 JVMs took 8 of them, and interpreted code
most of the rest. A guarantor's primary needs about 16 CPU-seconds of compilation.

A gateway or guarantor therefore starts a small private network inside its own process, with real sockets, TLS and files and with
throwaway keys, and runs payments through it until the compiler is idle. Mocks would not do: the compiler would specialize the code
for their classes and discard it at the first real payment. The node serves meanwhile and answers probes with `OVERLOADED`, so
terminals prefer its peers but still use it if it is the only one.

- The traffic must outlast the compile queue, because the JVM drops a queued method that is no longer called.
- Lower inlining limits started a cluster in 30 s instead of 40 s. They cost about 5% more CPU, and a run at 40,000/s then accepted 81%
  instead of all taps. They were dropped.
- The ahead-of-time cache of JDK 25 was not measured. It stores classes and profiles but no compiled code, and compilation is the cost here.
- Since 0.6.0 the warm-up [runs faults, and a busy lane replaces it](gateway-restarts.md#faults-in-the-warm-up-and-a-slow-start). Before that, the first fault caused deoptimization, which took 7 to 8 cores for a second or two.
  `-XX:PerMethodTrapLimit=0` halved that in one run, but the steady state took a quarter more CPU and the recovery was no faster.
- The load generator is a JVM too. It warms itself up on a private network if the workload has no warm-up, so that a cold start measures the servers.

The price is the start: 45 s or more for a default cluster on one machine, where all nodes compile at once.
