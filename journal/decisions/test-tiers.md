# Test tiers

## Problem

The one test command took 28 minutes on 32 cores. The linters ran first, module by module, and six JVMs then shared the system tests. The linters also skipped every class that an ordinary build had left up to date.

## What was measured

Single runs on a machine that other builds were using.

| Change | Result |
|---|---|
| The optimizing compiler and a parallel collector for Maven | The lint build took 181 s either way. It is a chain of modules on one or two cores. Dropped |
| The linters beside the tests, in `target/lint` | Takes those 181 s off the path, and they no longer skip classes |
| A cluster of 17 nodes with the default options | 105 s of CPU until it is ready |
| The same with the first compiler only | 48 s |
| The same with all options of a small machine, which include a class data archive | 33 s. Chosen for the clusters that a test JVM starts |
| 11 JVMs for the system tests instead of 6, with both changes above | The whole command took 15 min 34 s |

Clusters that a test starts through the launcher keep the default options, so the upgrade, packaging and audit tests still cover the optimizing compiler and the vector code.

One queue for the classes of all modules would also remove the wait of about three minutes for the unit tests of the modules on which the system tests depend. Maven cannot do that, and a runner of our own was not built.
The last two minutes are `AdversarySystemTest` alone, which starts last.

## Seeds

An owner's partition depends on its key and on the network ID, so both come from the printed seed. The servers' secret keys, and the keys that the command line and the audit scripts generate, do not.
