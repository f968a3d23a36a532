# File names and the locale

## Problem

In `/home/café` with no locale variables, `wallet create` exited with 0 and wrote the key under `/home/caf??`. The JVM decodes
its working directory, arguments and environment with the locale's character set. Observed on JDK 25:

| Locale | Name's bytes | `user.dir` | A relative path resolves under |
|---|---|---|---|
| Unset | UTF-8 | `caf` and two U+FFFD | `caf??` |
| `LANG=C.UTF-8` with an `LC_TIME` that is not installed | UTF-8 | The same | `caf??` |
| `C.UTF-8` | Latin-1 | `caf` and one U+FFFD | That name in UTF-8, which is another directory |

## Options

- Testing the locale variables in the launcher misses the second row: one missing category makes `setlocale` fail as a whole.
  `locale charmap` prints `UTF-8` there too, and only its warning shows the failure.
- Always forcing `C.UTF-8` breaks users whose names and locale are both Latin-1, which works today.
- No choice of locale helps with the third row, or with an application that embeds the SDK.

So there are two layers. The launcher selects `C.UTF-8` when `locale charmap` reports ASCII or warns, and the nodes of a local
cluster inherit it. `FileNames` refuses any path or working directory that contains U+FFFD. It is called where files are read
and directories are created, which covers the SDK.

## A second cause

picocli expands `${...}` and `$$` inside the value of an environment variable that is an option's default.
`SIGNONCE_CLUSTER='a$$b'` selected `a$b`. The commands now read their variables themselves. An empty variable selected the working
directory, and is now an error.

Of 35 variants of a host list and a topology file, such as a trailing comma or numbers as text, none gave a wrong
result: 24 were read correctly and 11 were rejected with their cause.
