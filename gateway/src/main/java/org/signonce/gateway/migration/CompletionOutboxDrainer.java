package org.signonce.gateway.migration;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.reversal.ReversalService;
import org.signonce.gateway.reversal.ReversedSpend;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the completion outbox of a release up to 0.4.0 to the ledger's list, and then deletes it. A restart begins again. */
public final class CompletionOutboxDrainer {
    private static final Logger LOGGER = LoggerFactory.getLogger(CompletionOutboxDrainer.class);
    private static final String LOG_NAME = "completions";

    /** The first two bytes of a log entry are its format version and its tag. */
    private static final int RECORD_HEADER = 0x0101;

    private static final int CHECKPOINT_HEADER = 0x0102;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int MAX_PENDING_SPENDS = 4096;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    /** No connection has this ID. */
    private static final long OWN_CONNECTION_ID = -1;

    private final Environment environment;
    private final NetworkId networkId;
    private final ReversalService reversals;
    private @Nullable RepairableLog log;
    private long position;
    private int pendingCount;

    public CompletionOutboxDrainer(Environment environment, NetworkId networkId, ReversalService reversals) {
        this.environment = environment;
        this.networkId = networkId;
        this.reversals = reversals;
    }

    public void start() {
        if (!environment.getStorage().listLogs().contains(LOG_NAME)) {
            return;
        }
        RepairableLog opened = environment.getStorage().openLogForRepair(LOG_NAME);
        log = opened;
        position = opened.getStartPosition();
        opened.replayIntact(position, entry -> {
            ByteReader reader = new ByteReader(networkId, entry.payload());
            // Every record before a checkpoint's position is finished.
            position = readHeader(reader) == CHECKPOINT_HEADER ? Math.max(position, reader.readVarint()) : position;
        });
        readNextPage(opened);
    }

    /** Returns at least 1 until the outbox is deleted. */
    public int countPendingSpends() {
        return log == null ? 0 : Math.max(1, pendingCount);
    }

    /** It skips damaged records, of which a peer has the other copy. */
    private void readNextPage(RepairableLog opened) {
        boolean isAtEnd = position >= opened.getDurablePosition();
        if (isAtEnd && pendingCount == 0) {
            opened.close(this::deleteOutbox);
        } else if (isAtEnd || pendingCount >= MAX_PENDING_SPENDS) {
            environment.schedule(RETRY_DELAY, () -> readNextPage(opened));
        } else {
            opened.scanIntact(position, PAGE_BYTES, page -> {
                position = page.endPosition() > position ? page.endPosition() : opened.getDurablePosition();
                List<ReversedSpend> spends = new ArrayList<>();
                for (RecordLog.Entry entry : page.entries()) {
                    ByteReader reader = new ByteReader(networkId, entry.payload());
                    if (readHeader(reader) == RECORD_HEADER) {
                        spends.addAll(CompletionRecord.readFrom(reader).decodeSpends(networkId));
                    }
                }
                pendingCount += spends.size();
                listSpends(spends);
                readNextPage(opened);
            });
        }
    }

    /** A wallet may have stored a spend of another acquirer's merchant, which this gateway cannot list and so completes itself. */
    private void listSpends(List<ReversedSpend> spends) {
        reversals.listReversedSpends(spends, outcomes -> {
            for (int index = 0; index < spends.size(); index++) {
                ReversedSpend spend = spends.get(index);
                if (outcomes.get(index).refusal() == RefusalCode.REVERSAL_KEY_UNREGISTERED) {
                    reversals.completeSpends(
                            OWN_CONNECTION_ID,
                            List.of(new CompletionRequest(spend.signedSpend(), spend.locks())),
                            completed -> handleOutcome(spend, completed.getFirst()));
                } else {
                    handleOutcome(spend, outcomes.get(index));
                }
            }
        });
    }

    private void handleOutcome(ReversedSpend spend, SettlementOutcome outcome) {
        if (outcome.isRetryable()) {
            environment.schedule(RETRY_DELAY, () -> listSpends(List.of(spend)));
        } else {
            pendingCount--;
        }
    }

    private void deleteOutbox() {
        Storage storage = environment.getStorage();
        storage.deleteSnapshot(LOG_NAME + "-new-disk", () -> {});
        storage.deleteSnapshot(LOG_NAME + "-damaged", () -> {
            storage.deleteLog("discarded-" + LOG_NAME);
            storage.deleteLog(LOG_NAME);
            log = null;
            LOGGER.info("the ledger lists every spend of the former completion outbox, which is now deleted");
        });
    }

    private static int readHeader(ByteReader reader) {
        return (reader.readByte() << 8) | reader.readByte();
    }
}
