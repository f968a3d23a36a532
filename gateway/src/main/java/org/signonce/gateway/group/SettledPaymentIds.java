package org.signonce.gateway.group;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.ledger.PaymentFeed;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * The fingerprints of the newest payment IDs on the ledger. It reads the merchants' feeds one call at a time, in growing ranges of
 * batches from the newest to the oldest, until it has enough IDs or has reached genesis.
 */
public final class SettledPaymentIds {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int RANGE_FACTOR = 4;

    private final Environment environment;
    private final LedgerClient ledger;
    private final ToLongFunction<Spend> keyFunction;
    private final int requiredCount;
    private final LongSet paymentKeys = new LongOpenHashSet();
    private final Set<PublicKey> scannedMerchants = new HashSet<>();
    private boolean isScanning;
    private boolean isCanceled;

    /** {@code keyFunction} returns the fingerprint of a spend's payee and payment ID. */
    public SettledPaymentIds(
            Environment environment, LedgerClient ledger, ToLongFunction<Spend> keyFunction, int requiredCount) {
        this.environment = environment;
        this.ledger = ledger;
        this.keyFunction = keyFunction;
        this.requiredCount = requiredCount;
    }

    /** Returns false only if the payment ID of {@code spend} was not among the newest {@code requiredCount} at its merchant's scan. */
    public boolean mayContainPaymentId(Spend spend) {
        return !scannedMerchants.contains(spend.payee().key()) || paymentKeys.contains(keyFunction.applyAsLong(spend));
    }

    public boolean hasFinishedScan() {
        return !scannedMerchants.isEmpty();
    }

    /** Starts a scan for those of {@code merchants} that have had none, unless one is running. */
    public void scanMerchants(List<PublicKey> merchants) {
        List<PublicKey> unscanned = merchants.stream()
                .filter(merchant -> !scannedMerchants.contains(merchant))
                .toList();
        if (!isScanning && !unscanned.isEmpty()) {
            isScanning = true;
            this.<PartitionStatus>repeatCall(
                    callback -> ledger.getStatus(LedgerRouting.COORDINATOR_PARTITION, callback),
                    status -> new Scan(unscanned, status.getSealedHeight() + 1).startRange());
        }
    }

    void cancelScan() {
        isCanceled = true;
    }

    private <R> void repeatCall(Consumer<Consumer<CallResult<R>>> call, Consumer<R> onSuccess) {
        if (!isCanceled) {
            call.accept(result -> {
                if (result instanceof CallResult.Success<R>(R value)) {
                    onSuccess.accept(value);
                } else {
                    environment.schedule(RETRY_DELAY, () -> repeatCall(call, onSuccess));
                }
            });
        }
    }

    /** Its current range is the {@code batchCount} batches up to {@code maxHeight}. */
    private final class Scan {
        private final List<PublicKey> merchants;
        private final LongSet rangeKeys = new LongOpenHashSet();
        private long maxHeight;
        private long batchCount = 1;
        private long collectedCount;

        /** The newest range also includes all later batches, because several may be unsealed. */
        private boolean isNewestRange = true;

        Scan(List<PublicKey> merchants, long maxHeight) {
            this.merchants = merchants;
            this.maxHeight = maxHeight;
        }

        void startRange() {
            rangeKeys.clear();
            startMerchant(0);
        }

        private void startMerchant(int merchantIndex) {
            if (merchantIndex == merchants.size()) {
                finishRange();
                return;
            }
            var start = PaymentEvent.Position.createStartOfBatch(Math.max(0, maxHeight - batchCount + 1));
            readPage(merchantIndex, Collections.nCopies(ledger.getRouting().getPartitionCount(), start));
        }

        private void readPage(int merchantIndex, List<PaymentEvent.Position> start) {
            SettledPaymentIds.this.<PaymentFeed>repeatCall(
                    callback -> ledger.getMerchantQueries()
                            .readFeed(
                                    merchants.get(merchantIndex),
                                    null,
                                    start,
                                    isNewestRange ? Long.MAX_VALUE : maxHeight,
                                    PaymentFeedQuery.MAX_LIMIT,
                                    callback),
                    page -> addPage(merchantIndex, page));
        }

        private void addPage(int merchantIndex, PaymentFeed page) {
            for (PaymentFeed.Item item : page.items()) {
                PaymentEvent.Kind kind = item.event().kind();
                if (kind == PaymentEvent.Kind.RECEIVED || kind == PaymentEvent.Kind.CLAIMED) {
                    rangeKeys.add(keyFunction.applyAsLong(item.event().spend()));
                }
            }
            if (rangeKeys.size() > requiredCount && batchCount > 1) {
                // A feed starts with the oldest events, so only a shorter range bounds the memory.
                batchCount = Math.ceilDiv(batchCount, RANGE_FACTOR);
                startRange();
            } else if (page.hasMore()) {
                readPage(merchantIndex, page.next());
            } else {
                startMerchant(merchantIndex + 1);
            }
        }

        private void finishRange() {
            paymentKeys.addAll(rangeKeys);
            collectedCount += rangeKeys.size();
            isNewestRange = false;
            maxHeight -= batchCount;
            batchCount *= rangeKeys.size() < requiredCount / RANGE_FACTOR ? RANGE_FACTOR : 1;
            if (maxHeight > 0 && collectedCount < requiredCount) {
                startRange();
            } else {
                scannedMerchants.addAll(merchants);
                isScanning = false;
            }
        }
    }
}
