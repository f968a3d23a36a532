# The code against its libraries

## Problem and method

The fault tests exercise the libraries only along the paths that the faults happen to take, and the simulator replaces
Ratis, Netty and the file system altogether. So each assumption that the code makes about a
library was listed and compared with that library's source. Each defect got a failing test before its fix, unless its row says otherwise.

| Library | What was read |
|---|---|
| Ratis 3.3.1, Jackson databind 2.23.0, Corretto 2.5.0, Netty 4.2.21 `transport` and `codec-http` | The source jars of these versions |
| JDK 25 | Its `src.zip` |
| Netty 4.2.21 `handler` | No source jar was available: the bytecode of this version, and behavior tests |
| BouncyCastle 1.87 | No source jar was available: `Ed25519` of another recent version, and the edge-case vectors on 1.87 |
| AWS-LC and BoringSSL (native), the JDK's native file calls, Linux | Not read. Verdicts rest on tests or on documented behavior |

## Defects

| # | Defect | Effect | Test |
|---|---|---|---|
| 1 | Ratis acknowledges entries that it did not store | A committed shard map could be lost, and with it P1 | `RaftRegisterTest` |
| 2 | Ratis follows a leader whose term it failed to write | After a restart the peer could accept an older leader | `RaftRegisterTest` |
| 3 | Ratis formats a missing directory | A voter silently returned under its old ID without votes or log | `RaftRegisterTest` |
| 4 | Ratis skips an unreadable snapshot | A peer that could lead but never apply an entry | `RaftRegisterTest` |
| 5 | An entry of an unknown version only closed the Ratis server | The node reopened it every 5 s, without end | `RaftRegisterTest` |
| 6 | A received snapshot replaced the old ones before it was synced | A power loss at that moment cost the disk | None: the tests keep the page cache |
| 7 | Nothing closed idle or half-open RPC connections | 16,384 of them locked new terminals out of a gateway | `RequestBudgetTest`; its old version asserted the refusal |
| 8 | The admin server had 4 threads and no request timeout | 4 incomplete requests silenced `/livez` and `/readyz` | `AdminServerTest` |
| 9 | Corretto has no Ed25519 key factory if the application loaded it first | The SDK could not sign or verify | `PlatformVariantsTest` |
| 10 | JSON coercions | Null or a missing number read as 0; see below | `JsonTest` |
| 11 | The vector warm-up ran on processors without FMA | Minutes of wasted CPU | None: measured |
| 12 | The ledger mirror's checkpoint had no version | A later format could have been misread | None |

Defect 1 is the serious one. A follower whose fsync stalls for longer than an election timeout still has the old leader's
append in progress when the new leader's arrives. Both start at the same index, and `ServerImplUtils.NavigableIndices`
identifies appends by that index alone. It drops the second and reports success for all of its entries once the first is
durable. The test gets `SUCCESS` for two entries and then `INCONSISTENCY` for a heartbeat that names the second.

| Option | Result |
|---|---|
| Turn `appendEntriesComposeEnabled` off | Not enough, by reading: `SegmentedRaftLog.appendImpl` returns no future for an entry that is already in its cache, so a retry is acknowledged before the first attempt's fsync |
| Serialize only appends with entries | Not enough, by reading: the log is changed outside the server's monitor, so a vote or heartbeat can be judged against a log that is about to change |
| Handle one message from other peers at a time (`RaftReceiver`), with that option off | Chosen. A follower with a stalled disk stops answering, which is the truth about it |

No fault run had shown this. The emulated slow disk delays the project's own files, but not Ratis's.

## Ratis

[The first reading](../decisions/shard-map-consensus.md) was rechecked, and its findings hold. It had not covered concurrent messages or
failed writes.

| Assumption | Source | Verdict |
|---|---|---|
| An entry counts only after its fsync | `SegmentedRaftLogWorker.flushIfNecessary`, `BufferedWriteChannel.flush`; `LeaderStateImpl.updateCommit` uses the leader's flush index | Holds with both flush options off. Not for concurrent appends: defect 1 |
| The state machine's `flush` hook runs before the flush index advances | `flushIfNecessary`; `shouldFlush` forces a flush before a segment is rolled | Holds |
| Entries that a killed process wrote but did not sync are synced before they count | `SegmentedRaftLogWorker.start` takes them as flushed; `ServerState.initialize` calls the state machine first | Holds, because `initialize` syncs the tree |
| Term and vote are written before the reply | `RaftServerImpl.requestVote`, `ServerState.initElection`, `AtomicFileOutputStream.close`, `FileUtils.move` (atomic) | Holds for votes. For a term from a leader, defect 2 |
| An append's reply carries the follower's new term | `appendEntriesAsync` reads the term before it changes it | Wrong: the directory sync came one message late. It now uses the request's term |
| A failed log write stops the node | `WriteLog.failed` and `FinalizeLogSegment.failed` call `notifyLogFailed`; after any other failed task the next write fails | Holds. A failed directory sync before a reply only failed that call, and now halts too |
| A failed snapshot loses nothing | `StateMachineUpdater.takeSnapshot` logs the error and returns before the purge | Holds |
| The log is purged only behind a durable snapshot | Same method; the project's `takeSnapshot` syncs first | Holds for its own snapshots. For received ones, defect 6; `SnapshotInstallationHandler` calls `pause` just before the rename, and that now syncs |
| An unreadable snapshot fails the start | `SimpleStateMachineStorage.loadLatestSnapshot` returns null after any `IOException`; `SnapshotManager.rename` has a moment without a snapshot directory | Defect 4 |
| `RECOVER` never initializes | `RaftStorageImpl.analyzeAndRecoverStorage` formats an empty directory | Defect 3. A marker file beside the directory now records that it existed |
| `WARN_AND_RETURN` only truncates a torn tail | `LogSegment.loadSegment` truncates at any I/O error, and deletes a segment whose header it cannot read | Wider than the name suggests. The effect is one rolled-back disk, which four voters tolerate. A file that cannot be opened fails the earlier tree sync instead |
| An exception in the state machine stops the node | `StateMachineUpdater.run` closes the server | Defect 5 |
| Ratis never exits the JVM | No caller of `ExitUtils` or `System.exit` in the three jars | Holds |
| Reads are linearizable | They are log entries, so no read option or lease applies | Holds |
| A duplicate command is harmless | Each call has a new call ID, so the retry cache never answers; the register stores only the next version | Holds. A timeout means an unknown outcome |
| Four voters need three, for elections and commits | `PeerConfiguration.hasMajority`, `MinMajorityMax.getMajority` | Holds, so two majorities share two voters |
| A voter change is joint | `RaftConfigurationImpl.hasMajority`, `LeaderStateImpl.getMajorityMin` | Holds. Both sets have four voters, so one rolled-back disk is tolerated during a change too |
| The leader notices a follower that rolled back | `LogAppenderBase.getNextIndexForInconsistency` resends, but the match index stays | The follower catches up. Until then it is the one tolerated disk |
| Any shard map fits in an entry | The limit is set to 1 MB | Not checked by the code. Thousands of shards with long node names could exceed it |

## Netty, TLS and the JDK's HTTP server

| Assumption | Source | Verdict |
|---|---|---|
| A client accepts only the organization's CA | One trust anchor per context; `TransportTest` | Holds. Host names are not checked, by design, so any certificate of an organization can serve for it |
| The handshake proves possession of the client's key although the trust manager accepts everything | `TlsContextsTest` | Holds |
| Resumption cannot change an identity | `OpenSslClientSessionCache.keyFor` caches nothing without a host and port; the server identifies each connection anew; `TlsContextsTest` | Holds |
| Expired certificates are refused | `TlsContextsTest` | Holds. An expired client becomes anonymous. Certificates last 10 years; nothing warns of expiry and there is no revocation |
| The JDK's TLS and NIO work where the native libraries do not | The transport tests with `noOpenSsl` and `noNative` | Pass |
| Buffers are released | `FramedConnection.channelRead`, `HttpConnection.handleMessage` and `channelInactive`; the transport tests with paranoid leak detection | No leak found |
| Turning auto-read off stops input | `SslHandler.readIfNeeded` reads on only while it has produced nothing | Holds |
| A failed write closes the connection | A void promise fires `exceptionCaught`; HTTP listens to each write | Holds |
| Closing cannot hang on a peer that does not read | `SslHandler` waits 3 s for its close notification | Holds |
| Handshakes and partial frames time out | `SslHandler` (20 s for RPC, 10 s for HTTP); the frame timer | Holds |
| `SO_KEEPALIVE` removes dead peers | Linux's default starts after 2 hours, and a live idle peer answers | Defect 7. At the limit the server now evicts the connection with the oldest input. A shorter keep-alive would not have helped against idle peers |
| A half-closed connection is closed | `ALLOW_HALF_CLOSURE` is off | Holds |
| No request smuggling | `HttpObjectDecoder` refuses `Content-Length` with `Transfer-Encoding`, duplicate lengths and bare line feeds; after a decoder failure the gateway discards all input | Holds |
| Heads and pipelines are bounded | 4 KiB per request line and 8 KiB of headers; `HttpServerCodec` allows 128 pipelined requests | Holds |
| The JDK's HTTP server times requests out | `ServerConfig.DEFAULT_MAX_REQ_TIME` is unlimited, and the head is read on the executor | Defect 8. Each request now has a virtual thread |
| Sockets can always be opened | A channel's constructor throws at the descriptor limit, which halts the node | Safe. The connection limits add up to about 37,000 descriptors on a gateway; the systemd unit allows 65,536 |

## Files

No defect was found here.

| Assumption | Source | Verdict |
|---|---|---|
| `force(false)` persists a new file size and a truncation | It is `fdatasync`, which covers the metadata that is needed to read the data | Holds |
| Names are durable | `SegmentSet`, `SnapshotFile`, `AtomicFiles` and `HistoryFile` sync the directory after each creation, rename and deletion that matters; `DiskStorage` syncs it at start | Holds |
| Reads and writes are complete | `FileChannel` may transfer less; `LocalDisk` loops | Holds |
| No interrupt closes a shared channel | No code interrupts the event loop or a disk thread, and shutdown waits for them | Holds. A foreign interrupt would halt the node |
| Nothing is trusted after a failed fsync | The process halts, and recovery rewrites the last group commit because Linux marks those pages clean | Holds |
| The directory lock survives | A POSIX lock ends when any descriptor of the file is closed; `LocalDisk` and `RaftDirectory` never open a lock file twice | Holds |
| A torn write leaves the other bytes of its sector intact | A group commit starts in the last sector of the previous one | Assumed of the device. One that breaks it gives the effect of an old disk |

## Signatures

| Assumption | Source | Verdict |
|---|---|---|
| What a provider accepts, the cofactored rule accepts too | SunEC's `EdDSAOperations.verify` is cofactorless and requires a reduced S and canonical points; Corretto by the edge-case vectors | Holds. `PublicKey` excludes small-order and non-canonical keys before any provider sees them |
| BouncyCastle applies the batch verifier's rule | `Ed25519.implVerify`: canonical R, reduced S, no small-order key; the mixed-order vectors show the cofactor | Holds |
| A failed verification leaves no state in the thread's engine | Corretto's `EvpSignatureRaw` resets in `finally`; SunEC's `EdDSASignature` resets at each `init` | Holds |
| Keys can be shared between threads | Engines are per thread; `EvpSignatureBase` releases only keys that it converted itself | Holds |
| Corretto offers a key factory | `AmazonCorrettoCryptoProvider` reads `registerEdKeyFactory` once, in its constructor | Defect 9. The JDK's factory is now used in that case |
| The fallback to SunEC works | It had no test | Holds; `PlatformVariantsTest` runs the vectors without the native library |
| Batch weights are unpredictable | 128 bits each from a `SecureRandom`, drawn after the signatures are fixed | Holds |
| Vector results do not depend on the hardware | The vectors pass at 2, 4 and 8 lanes, and valid signatures at 1. Without FMA, `Math.fma` computes exactly through `BigDecimal`, and the field tests pass | Holds |
| The warm-up is cheap where vectors are slow | Without FMA one round takes 2.6 s, against 3 ms, and there are 53 rounds | Defect 11: about 140 s of CPU for each process on such a machine. The warm-up now stops at once there |

## JSON

`Json` claimed to refuse lossy coercions. Of 16 new cases, 13 were accepted.

| Input | Read as | Source |
|---|---|---|
| Null for a number or boolean | 0 or false | `NumberDeserializers.getNullValue` |
| A missing number in a file, such as `genesis_time_millis` | 0 | `PropertyValueBuffer._findMissing` |
| A number or boolean for a string or path; an empty path | Its text; the working directory | `ALLOW_COERCION_OF_SCALARS` does not cover strings |
| `"NaN"` or `1e999` for a ratio | Not finite | The special values precede the coercion check |
| Null in a list or map | Null | The default for content |

All are errors now, and name the key. `FAIL_ON_NULL_FOR_PRIMITIVES` alone was no fix: it also refuses a missing key, and
workloads omit numbers on purpose. Of 24 rewritten forms of a topology file, 14 read the same and 10 are refused with the
cause; none is misread.

## The changes for speed, up to aa0b4e1

The batch verifier was rewritten during the audit, so it and the changes to `runtime` were read again at the end. No defect
was found in them.

| Assumption | Check | Verdict |
|---|---|---|
| A signature hint cannot change a result | `PointDecoder` puts it into the curve equation and takes the sign from the encoding; a failure falls back to single verification | Holds |
| Scalars fit their digits | A reduced product stays below 2^252, and the top digit of a signed 128-bit weight reaches at most half the base | Holds, and `Scalars.writeDigits` throws otherwise |
| Affine additions keep the field's exactness bound | The factors' magnitudes multiply to at most 9, against a limit of 16 | Holds |
| Reusing the weights when a failed batch is halved is sound | They stay secret until the call returns, and each subset is checked as its own equation | Holds |
| The bucket method works at other vector widths | `SignatureRuleTest` at 2, 4 and 8 lanes | Passes |
| `DRBG` and `BufferedRandom` are cryptographic sources | Both are `SecureRandom`; `nextBytes` bypasses the buffer, so no key stays in it | Holds |

Taking the Vector API module away from the simulator's tests had broken `DecoderPropertyTest`, which lists the fields of every
class. The wire format test hit the same error, and the catalog now skips the one class that needs the module.

## Formats

Every log record, snapshot payload and frame had a version except for defect 12. Three things have none of their own: the
ledger's history file, which its snapshot's version covers; key files, which are 32 bytes in hex; and `network.json` and
`node.json`, whose readers refuse unknown keys. RPC bodies are covered by the frame's version.

The stored data was written by the code of aa0b4e1. It comes from the simulator, which runs the production storage classes:
directories of a real cluster hold ports and a wall-clock genesis time, so their ledger would have to catch up further on
every day that the test is run. Ratis has its own archive, written on real files. Raising the guarantor's log version fails the
stored-data test, and swapping two fields in both directions of a codec fails the wire test.

Not pinned: the bodies of the Raft, controller and `ledger.read_mirror` methods (9 of 52 have only their ID, name and access
rule), a vote request with a signature hint, a gateway's completion log with entries, the mirror's checkpoint,
`identity.json` and the HTTP API, which has its OpenAPI test.
