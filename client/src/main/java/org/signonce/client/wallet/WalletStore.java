package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/** A wallet's log: checkpoints of the whole state, each followed by one small record per signed spend. */
final class WalletStore {
    private static final String LOG_NAME = "wallet";
    private static final int VERSION = 1;
    private static final int MAX_SPENDS_PER_CHECKPOINT = 10_000;

    final WalletState state;
    LedgerClock clock;

    private final RecordLog log;
    private byte[] savedState = new byte[0];
    private int spendsSinceCheckpoint;

    WalletStore(Environment environment, NetworkParameters parameters, PublicKey owner) {
        Storage storage = environment.getStorage();
        log = storage.listLogs().contains(LOG_NAME) ? storage.openLog(LOG_NAME) : storage.createLog(LOG_NAME);
        List<ByteReader> records = readFromLastCheckpoint(parameters);
        if (records.isEmpty()) {
            state = new WalletState(parameters.networkId(), owner);
            clock = new LedgerClock(parameters.genesisTimeMillis(), environment.getWallMillis());
            return;
        }
        ByteReader checkpoint = records.removeFirst();
        clock = LedgerClock.readFrom(checkpoint);
        state = checkpoint.readFully(WalletState::readFrom);
        if (!state.networkId.equals(parameters.networkId()) || !state.owner.equals(owner)) {
            throw new IllegalArgumentException("the wallet log has networkId=%s and owner=%s, expected %s and %s"
                    .formatted(state.networkId, state.owner, parameters.networkId(), owner));
        }
        savedState = state.encode();
        records.forEach(record -> state.addSpend(record.readFully(OpenSpend::readFrom)));
        spendsSinceCheckpoint = records.size();
    }

    private List<ByteReader> readFromLastCheckpoint(NetworkParameters parameters) {
        List<ByteReader> records = new ArrayList<>();
        log.replay(log.getStartPosition(), entry -> {
            ByteReader reader = new ByteReader(parameters.networkId(), entry.payload());
            reader.expectVersion("wallet record", VERSION);
            if (reader.readBoolean()) {
                records.clear();
            }
            records.add(reader);
        });
        return records;
    }

    /** Applies a spend whose locks are all in the last checkpoint. Its signature must wait for {@link #awaitDurable}. */
    void appendSpend(OpenSpend open) {
        state.addSpend(open);
        savedState = new byte[0];
        if (++spendsSinceCheckpoint > MAX_SPENDS_PER_CHECKPOINT) {
            saveCheckpoint();
        } else {
            log.append(beginRecord(false).write(open).toByteArray());
        }
    }

    /** Logs the state if it has changed. Every other change is followed by this call before the event loop turn ends. */
    void saveCheckpoint() {
        byte[] encodedState = state.encode();
        if (!Arrays.equals(encodedState, savedState)) {
            savedState = encodedState;
            spendsSinceCheckpoint = 0;
            long position = log.append(
                    beginRecord(true).write(clock).writeRaw(encodedState).toByteArray());
            log.awaitDurable(() -> log.deleteBefore(position));
        }
    }

    CompletableFuture<Void> awaitDurable() {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        log.awaitDurable(() -> durable.complete(null));
        return durable;
    }

    private static ByteWriter beginRecord(boolean checkpoint) {
        return new ByteWriter().writeByte(VERSION).writeBoolean(checkpoint);
    }
}
