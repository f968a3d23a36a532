package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.signonce.gateway.store.Outbox;
import org.signonce.gateway.store.OutboxEntry;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the outbox entries of one ledger partition, oldest first. After a failure, one call at a time probes it.
 *
 * <p>A timeout or a refusal for overload halves the window of calls in flight, and each window of receipts adds one. Entries that have
 * waited are merged, because a backlog of small bundles costs the ledger far more than its certificates, and a {@link BacklogPacer} spaces them out.
 */
final class PartitionSubmitter {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionSubmitter.class);
    private static final int MAX_WINDOW = 256;
    /** A certificate has more than 64 bytes, so this many hold fewer than {@link CertificateBundle#MAX_CERTIFICATES}. */
    private static final int MAX_MERGED_BYTES = 64 * CertificateBundle.MAX_CERTIFICATES;

    /** Receives the ledger's decisions on the certificates of one entry, whose payload is {@code bundle}. */
    @FunctionalInterface
    interface Listener {
        void onDecisions(OutboxEntry entry, byte[] bundle, List<Decision> decisions);
    }

    /** @param certificateCounts for each merged entry; empty if {@code bundle} is the payload of a single entry */
    @SuppressWarnings("ArrayRecordComponent")
    private record Submission(byte[] bundle, List<Integer> certificateCounts) {}

    private final Environment environment;
    private final NetworkId networkId;
    private final BundleRouter router;
    private final Outbox outbox;
    private final int partition;
    private final Listener listener;
    private final Backoff backoff;
    private final BacklogPacer pacer;
    private final ArrayDeque<OutboxEntry> entries = new ArrayDeque<>();
    private double window = MAX_WINDOW;
    private int callCount;
    private boolean isFailing;
    private boolean isBackingOff;

    PartitionSubmitter(
            Environment environment,
            NetworkId networkId,
            BundleRouter router,
            Outbox outbox,
            int partition,
            Listener listener) {
        this.environment = environment;
        this.networkId = networkId;
        this.router = router;
        this.outbox = outbox;
        this.partition = partition;
        this.listener = listener;
        this.backoff = new Backoff(Duration.ofMillis(20), Duration.ofMillis(500), environment.getRandom());
        this.pacer = new BacklogPacer(environment, this::submitEntries);
    }

    void addEntry(OutboxEntry entry) {
        entries.addLast(entry);
        pacer.recordNewEntry(entry.getPayloadBytes());
        submitEntries();
    }

    /** Overload is no failure: a peer that took the entries over would only submit them twice. */
    boolean isFailing() {
        return isFailing;
    }

    private void submitEntries() {
        while (!isBackingOff && !pacer.isPaused() && !entries.isEmpty() && callCount < (isFailing ? 1 : (int) window)) {
            callCount++;
            List<OutboxEntry> taken = takeEntries();
            Runnable onSending = entries.isEmpty()
                    ? () -> {}
                    : pacer.startPause(taken.stream()
                            .mapToLong(OutboxEntry::getPayloadBytes)
                            .sum());
            readPayloads(taken, new ArrayList<>(), onSending);
        }
    }

    private List<OutboxEntry> takeEntries() {
        List<OutboxEntry> taken = new ArrayList<>(List.of(entries.removeFirst()));
        // A relay may read only the payments of its own committees.
        long freeBytes = isFailing || router.isCutOff()
                ? 0
                : MAX_MERGED_BYTES - taken.getFirst().getPayloadBytes();
        while (!entries.isEmpty() && entries.getFirst().getPayloadBytes() <= freeBytes) {
            freeBytes -= entries.getFirst().getPayloadBytes();
            taken.add(entries.removeFirst());
        }
        return taken;
    }

    private void readPayloads(List<OutboxEntry> taken, List<byte[]> payloads, Runnable onSending) {
        if (payloads.size() < taken.size()) {
            outbox.readPayload(
                    taken.get(payloads.size()),
                    payload -> {
                        payloads.add(payload);
                        readPayloads(taken, payloads, onSending);
                    },
                    () -> {
                        taken.remove(payloads.size());
                        readPayloads(taken, payloads, onSending);
                    });
        } else if (taken.isEmpty()) {
            onSending.run();
            callCount--;
            submitEntries();
        } else if (taken.size() == 1) {
            onSending.run();
            sendSubmission(taken, payloads, new Submission(payloads.getFirst(), List.of()));
        } else {
            environment.offload(() -> mergeBundles(payloads), merged -> {
                onSending.run();
                sendSubmission(taken, payloads, merged);
            });
        }
    }

    private Submission mergeBundles(List<byte[]> payloads) {
        List<Certificate> certificates = new ArrayList<>();
        List<Integer> certificateCounts = new ArrayList<>();
        for (byte[] payload : payloads) {
            List<Certificate> decoded =
                    CertificateBundle.CODEC.decode(networkId, payload).certificates();
            certificates.addAll(decoded);
            certificateCounts.add(decoded.size());
        }
        return new Submission(
                new CertificateBundle(certificates).encode(payloads.stream().anyMatch(CertificateBundle::isCompact)),
                certificateCounts);
    }

    private void sendSubmission(List<OutboxEntry> taken, List<byte[]> payloads, Submission submission) {
        router.submitBundle(submission.bundle, result -> {
            switch (result) {
                case CallResult.Success<Receipt>(Receipt receipt) -> {
                    isFailing = false;
                    backoff.reset();
                    window = Math.min(MAX_WINDOW, window + 1 / window);
                    int start = 0;
                    for (int index = 0; index < taken.size(); index++) {
                        int end = taken.size() == 1
                                ? receipt.decisions().size()
                                : start + submission.certificateCounts.get(index);
                        listener.onDecisions(
                                taken.get(index),
                                payloads.get(index),
                                receipt.decisions().subList(start, end));
                        start = end;
                    }
                }
                case CallResult.Failure<Receipt> failure -> retryLater(taken, failure);
            }
            callCount--;
            submitEntries();
        });
    }

    private void retryLater(List<OutboxEntry> taken, CallResult.Failure<Receipt> failure) {
        boolean isOverloaded = failure.code() == ErrorCode.OVERLOADED;
        if (!isFailing && !isOverloaded) {
            LOGGER.warn("submission to ledger partition {} failed: {}", partition, failure);
        }
        // An entry that the ledger rejects as a whole is kept, but must not block the others.
        if (failure.code().isRetryable()) {
            taken.reversed().forEach(entries::addFirst);
        } else {
            entries.addAll(taken);
        }
        isFailing = !isOverloaded;
        if (isOverloaded || failure.code() == ErrorCode.TIMEOUT) {
            // The calls of a refused burst end one by one, so this falls to half of those that the ledger took.
            window = Math.max(1, Math.min(window, callCount / 2.0));
        }
        if (!isBackingOff) {
            isBackingOff = true;
            environment.schedule(backoff.nextDelay(), () -> {
                isBackingOff = false;
                submitEntries();
            });
        }
    }
}
