# Dozens of JVMs on one machine

## Problem

The demo and the tests start up to 29 JVMs, also on 2 cores, several clusters may start at once, and nothing may be left
running afterward.

## Start-up

CPU time of all nodes until they are ready, on a machine that other work kept busy. One run each.

| Setting | Nodes | CPU time | Wall time |
|---|---|---|---|
| G1 and both compilers, 32 cores | 27 | 185 s | 10 s |
| Serial collector and C1 only, 2 cores | 27 | 83 s | 46 s |
| The same | 9 | 25 s | 16 s |
| The same with a class data archive | 9 | 14 s | 11 s |

Creating the archive takes 10 s, which is as much as it saves the first cluster. So the first cluster records the classes, the
archive is written once that cluster is ready, and later clusters use it. It holds only JDK and library classes and survives a
rebuild. All of this applies only on machines with at most 4 cores.

The JVM has no option that hides its warning about the Vector API module, so the launcher filters that line from stderr.

## Ports

Asking the kernel for free ports fails twice: another process can take one before the node binds it, and an outgoing connection
can take it while the node restarts. Clusters therefore use blocks outside the ephemeral range, which they read from the kernel: the
assumption that it starts at 32768 failed on a machine where it starts at 16384. A listening socket on a block's
first port is its lock, which needs no files and is released when its holder dies.

## Ending the nodes

| Option | Fails when |
|---|---|
| A shutdown hook | The launcher gets SIGKILL |
| Nodes exit when their stdin closes | A node is paused, or another command restarted it |
| A shell that waits on a pipe and then kills the pids in the pid files | Chosen. It compares each command line first, because a pid may have been reused |
