# Memory limits and the user's JVM options

## The problem

An idle gateway took 1,969 MiB under a limit of 1,536, because `-Xms1536m` with pre-touching overrides `MaxRAMPercentage`. And the launcher's
`-XX:+UseSerialGC` for short commands collided with any collector that the user had chosen. Its other defaults overrode `JAVA_TOOL_OPTIONS` and
`JDK_JAVA_OPTIONS`, which the JVM reads before the command line.

## Options

| Option | Objection |
|---|---|
| `InitialRAMPercentage` instead of `-Xms` | A large machine would touch tens of GiB at each start, and the young generation has no such flag |
| Read the control group's files in the script | A second copy of the JVM's detection, and a local cluster needs the same rules in Java |
| Repeat the user's variables after the defaults | Starts agents and recordings twice |
| A small JVM computes the options, and leaves out each default that competes with the user's | Chosen. It adds about 0.2 s to `start`, and to other commands only if a variable is set |

A user's maximum heap that exceeds the limit gets a warning and not a refusal. Base images set `MaxRAMPercentage=75` or more, and such a node
runs well as long as its heap stays small.

## The reserve

Anonymous resident memory beyond the pre-touched heap, after the warm-up and 70 s at 1,500 payments a second, on 4 cores:

| Role | Heap | Beyond it | Reserve |
|---|---|---|---|
| Gateway, 5,900 connections | 1,536 MiB | 576 MiB; 490 before the terminals connected | 576 MiB |
| Gateway, 2,048 connections | 914 MiB | 521 MiB | |
| Guarantor | 487 MiB | 385 MiB | 512 MiB |
| Ledger | 426 MiB | 384 MiB, with RocksDB's cache of 256 MiB still nearly empty | 704 MiB |
| Watchtower | 460 MiB | 153 MiB | 256 MiB |

A connection took about 16 KiB outside the heap, and is counted as 24. The limit was given as `-XX:MaxRAM`; no control group was used.

The first version gave the heap all the room. That left a gateway of 1.5 GiB only 2,048 connections. With 3,000 terminals, which kept evicting each other on
saturated cores, 4% of the taps succeeded. So a gateway now keeps a quarter of the room for connections.
