# Detecting damage and second openers in client stores

## Problem

A terminal or wallet has one copy of its state. Losing an acknowledged write reverses an accepted payment, or signs coins twice.
The source of LevelDB 1.20, as `classic-level` 3.0.0 builds it, shows why the TypeScript store did both without an error:

| Source | Behavior |
|---|---|
| `RecoverLogFile` | Without `paranoid_checks` a damaged record is skipped, and the log is then deleted. The binding never sets the option, nor `verify_checksums` for tables |
| `Recover` | A missing log is not an error. A missing `CURRENT` with `create_if_missing` starts a new database |
| `PosixEnv::LockFile` | The table of held locks is keyed by the path's spelling. A refused open closes its descriptor of `LOCK`, which releases the process's `fcntl` lock |

## Damage

| Option | Result |
|---|---|
| A sequence number in each commit | A dropped record in the middle is hidden by the later ones |
| A checksum of all entries, updated in each commit | Finds every change except a lost suffix of commits |
| That, and the commit count in a second file, fsynced after the commit | Chosen. A suffix that was acknowledged is told from a torn one exactly. It costs a second fsync per commit, and a scan at each open |
| A log of our own | Needs the same second file, and compaction, and still a reader for released stores |

On a busy machine (load average 32 on 32 cores, one run), the median write went from 0.69 ms to 1.23 ms. A store of 289,000 entries of 180 bytes,
written by the released SDK, opened in 4.1 s.

Released stores have neither checksum nor seal, so the SDK also checks LevelDB's files before LevelDB may change them: the checksum of each log record
and table block, and that the manifest's files exist. A damaged last record counts as torn only if the file is too short or has a sector of zeros.
A released log that was cut short remains undetectable. The first open seals a store and changes its identity record, because a write by the released SDK
would make it look corrupt.

The Java log already refused damage before its last commit. But the last commit of an idle terminal is an acceptance, and a truncated or deleted
log also opened. `LogSeal` records the durable position 5 s after a write and at close. A seal on every commit would double the fsyncs of a tap, in hosts that
run thousands of taps a second, to cover only damage that coincides with a crash.

## One opener

| Option | Result |
|---|---|
| Resolve the real path, and keep a set of open stores | A worker thread has its own set, and its refused open still releases the lock |
| A lock file with a process ID | Stale after a crash, and wrong across PID namespaces |
| The `flock` command on an inherited descriptor | Minimal container images lack it |
| `flock` of the C library, through `koffi` | Chosen for Linux, although it is a second native dependency, of 5.5 MB |
| An abstract socket named after the directory's device and inode | Also taken on Linux. The kernel releases it, and closing a file does not. macOS and the BSDs use `O_EXLOCK`, and LevelDB's lock suffices on Windows; only Linux was tested |

The socket is per network namespace, so only the `flock` excludes another container. A review (by a model) found that the first version, which ran the command, took none where
that was missing; `directory-lock.test.ts` shows it. Another
local user who can see the directory could bind the name first. That prevents an open, and never permits a second one.

## The Java directory lock

The JDK's `FileLock` is a POSIX record lock, which a process loses when it closes any descriptor of the file. A set of locked paths kept the SDK itself from
doing so, but an application that backed up its open wallet read `LOCK`, and a second process could then sign the same coins. The directory now also has a `flock`,
through the foreign function API, which belongs to one descriptor. That made the set unnecessary. Recording the holder's process ID was the alternative in pure Java;
it fails across PID namespaces and for a process that has not been reaped.
