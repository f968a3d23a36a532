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

## System tests beside the unit tests

The run later took 18 to 20 minutes, of which `RollingUpgradeTest` took about 12. It started only after the unit tests of the servers.

On 16 cores or more, `scripts/test` now builds once and then starts two Maven processes. One runs the system tests, with
`RollingUpgradeTest` and `AdversarySystemTest` first. The other runs the unit tests, three modules at a time and under `nice`, so that nodes get the cores first.
By calculation this removes the three minutes of waiting and the last two minutes, which leaves 13 to 14. Beside other work that kept the load average above 100, the whole run took 21.5 minutes: 15.4 for the system tests, and the unit tests, with their lower priority, finished last.

| Option | Why not |
|---|---|
| Build 0.4.0 during the first Maven build | It gains under a minute, and the build would have to move out of `PublishedVersion`. The first test to start builds it, once |
| Split the long classes | `RollingUpgradeTest` is one case, and splitting a shorter class does not shorten the run |
| More JVMs for the system tests | `RollingUpgradeTest` has failed on saturated cores |

## Seeds

An owner's partition depends on its key and on the network ID, so both come from the printed seed. The servers' secret keys, and the keys that the command line and the audit scripts generate, do not.
