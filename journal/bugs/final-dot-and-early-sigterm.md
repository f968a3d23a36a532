# Two faults in containers: an absolute host name, and an early SIGTERM

**Found by** an independent tester (a model).

| Form | Cause | Fix |
|---|---|---|
| With a host name such as `node.pay.test.`, the commands that use the HTTP API refused the gateway's certificate | The certificate had the final dot, and the JDK removes it from the URL's host | A certificate omits the dot. Existing ones need `certificate renew` |
| A container ignored a SIGTERM that arrived before its JVM had started | The kernel discards a signal for which PID 1 has no handler | As PID 1, the launcher has one |

**Still open.** A signal is discarded between the start of a program and the installation of its handler: for some milliseconds in the shell, and for 30 ms or more in the JVM. An init process, such as that of `docker run --init`, closes both gaps.
Keeping the shell as the JVM's parent would do so too, but would change the PID that tools in existing containers use.

**Tests.** `CertificateAuthorityTest` and `LauncherSignalTest`.
