# Commands: polluted stdout, wrong exit codes, Ctrl-C and typed files

**Found by** independent testers (models); the locked wallet by `RepeatedCommandTest`.

| How it showed | Cause | Fix |
|---|---|---|
| A warning of the JVM preceded the JSON result | The JVM logs to stdout | The launcher sends its log to stderr |
| systemd restarted a guarantor without its log every second | Exit code 1 | Missing or damaged data at the start gives 2 |
| A wallet in use gave exit code 1 | It counted as a storage error | It gives 3 |
| Ctrl-C at `node replace` stopped the new local nodes | They share the command's process group | They ignore the terminal's signals. `setsid` would do too, but macOS lacks it |
| `paris` and `Paris` were two sites, `HOST SITE` a host, and `~/data` a directory named `~`; `init` took ports that `start` refused | No check | They are refused |
| `demo --cluster DIR --keep-running` ignored the flag | No check | It is refused |

**Cost.** None. **Tests.** `NodeFilesTest`, `ClusterLifeCycleTest`, `HostListTest`.
