package org.signonce.ledger.service;

import java.io.IOException;
import java.util.List;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.LogMirror;
import org.signonce.ledger.log.LogTail;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.ledger.replica.SnapshotHead;
import org.signonce.ledger.state.Command;
import org.signonce.ledger.state.ConflictScan;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.disk.SnapshotFile;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RecordLog;

/**
 * Serves {@code find_conflicts} on a mirror, so that evidence does not wait for a primary that is down. Each query reads the snapshot
 * and the log after it, so the mirror runs one at a time, and none while the primary needs its disk.
 */
public final class MirrorConflictService {
    private static final int READ_BYTES = 1 << 20;

    private final Environment environment;
    private final StreamStore store;
    private final LogMirror mirror;
    private final Command.Genesis genesis;
    private final IoQueue queue;
    private boolean isScanning;

    public MirrorConflictService(
            Environment environment, NetworkDirectory directory, StreamStore store, LogMirror mirror) {
        this.environment = environment;
        this.store = store;
        this.mirror = mirror;
        genesis = Command.Genesis.of(directory, store.getSetup().partition());
        queue = environment.getStorage().createIoQueue();
    }

    public void register() {
        environment.getNetwork().register(LedgerMethods.FIND_CONFLICTS, (_, spends, responder) -> {
            if (!mirror.isPrimarySilent()) {
                responder.fail(ErrorCode.UNAVAILABLE, "a mirror answers only while its primary is down");
            } else if (isScanning) {
                responder.fail(ErrorCode.OVERLOADED, "another query is running");
            } else {
                isScanning = true;
                store.submit(queue, reader -> findConflicts(reader, spends), result -> {
                    isScanning = false;
                    result.sendTo(responder);
                });
            }
        });
    }

    private CertificateBundle findConflicts(StreamReader reader, List<Spend> spends) throws IOException {
        NetworkId networkId = store.getSetup().networkId();
        var scan = new ConflictScan(spends);
        var loader = new SnapshotLoader(networkId, genesis, scan);
        SnapshotFile.readChunks(store.getLocalDisk(), SnapshotHead.SNAPSHOT_NAME + SnapshotFile.SUFFIX, loader);
        var history = new HistoryFile(store, null, loader.getHead().extent(), null);
        history.runBlocking(reader, () -> {
            scan.scanHistory(networkId, history);
            return scan;
        });
        long endPosition = store.getLog().getDurablePosition();
        for (long position = loader.getHead().getPosition(); position < endPosition; ) {
            for (RecordLog.Entry entry : reader.readRecords(position, Math.min(endPosition, position + READ_BYTES))) {
                if (Command.CODEC.decode(networkId, LogTail.extractCommand(entry.payload()))
                        instanceof Command.SettleCertificates command) {
                    scan.scanCommand(command, entry.position());
                }
                position = entry.getNextPosition();
            }
        }
        return ConflictService.readCertificates(
                networkId,
                scan.getIndexesByPosition(),
                position -> MirroredLog.readCommand(reader, position),
                certificate -> new Certificate(
                        certificate.signedSpend(),
                        certificate.votes().stream().filter(Vote::verify).toList()));
    }
}
