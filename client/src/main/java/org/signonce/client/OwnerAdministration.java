package org.signonce.client;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.wallet.Futures;
import org.signonce.client.wallet.OwnerOrders;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;

/**
 * Recoveries and freezes, for a wallet provider's support, a compliance office and the issuer. Thread-safe. Methods block, retry for 30 s
 * and then throw {@link CallFailedException}; repeating one changes nothing. A refusal is a {@link Decision}. The network completes an
 * applied order without this client.
 *
 * {@snippet :
 * try (OwnerAdministration support = OwnerAdministration.connect(network, recoveryKey)) {
 *     Decision decision = support.recoverOwner(lostKey, newKey);
 *     support.awaitRecalls(List.of(lostKey), decision.height());
 * }
 * }
 */
public final class OwnerAdministration implements AutoCloseable {
    /** How long after the seal of an order's batch the coins have left the locks of a healthy network. */
    private static final Duration RECALL_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RECALL_POLL_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_CONCURRENT_QUERIES = 32;

    private final BlockingLoop loop;
    private final LedgerClient client;
    private final OwnerOrders orders;

    private OwnerAdministration(ProductionEnvironment environment, NetworkDirectory network, SigningKey key) {
        loop = new BlockingLoop(environment);
        client = loop.initialize(() -> new LedgerClient(environment, network).setReaderKey(() -> key));
        orders = new OwnerOrders(client, key);
    }

    /** Connects as the holder of {@code key}, which signs every order and query. */
    public static OwnerAdministration connect(NetworkDirectory network, SigningKey key) {
        return new OwnerAdministration(
                ProductionEnvironment.builder("owner-administration", network).build(), network, key);
    }

    /** As the owner, registers its first recovery key. As the current recovery key of {@code owners}, replaces it. */
    public List<Decision> setRecoveryKey(List<PublicKey> owners, PublicKey recoveryKey) {
        return loop.await(() -> orders.setRecoveryKey(owners, recoveryKey));
    }

    /** As its recovery key, moves the present and future money of {@code owner} to the account {@code newOwner}. It cannot be undone. */
    public Decision recoverOwner(PublicKey owner, PublicKey newOwner) {
        newOwner.requireValidPoint();
        return submitOrders(List.of(new Operation.RecoverOwner(owner, newOwner)))
                .getFirst();
    }

    /** As the issuer, names or replaces the key that may freeze owners. */
    public Decision setComplianceKey(PublicKey complianceKey) {
        complianceKey.requireValidPoint();
        return submitOrders(List.of(new Operation.SetComplianceKey(complianceKey)))
                .getFirst();
    }

    /** As the compliance key, freezes or unfreezes {@code owners}, including those that are not {@linkplain OwnerStatus#isKnown known}. */
    public List<Decision> setFrozen(List<PublicKey> owners, boolean isFrozen) {
        return submitOrders(owners.stream()
                .map(owner -> new Operation.SetFrozen(owner, isFrozen))
                .toList());
    }

    /** Fails with {@code NOT_FOUND} if a private network hides the status of one of {@code owners} from this key. */
    public List<OwnerStatus> fetchStatuses(List<PublicKey> owners) {
        return owners.stream()
                .gather(Gatherers.windowFixed(MAX_CONCURRENT_QUERIES))
                .flatMap(window ->
                        loop
                                .await(() -> Futures.collect(
                                        window.stream().map(orders::fetchStatus).toList()))
                                .stream())
                .toList();
    }

    /** Waits until the orders of batch {@code height} are in effect in every partition. */
    public void awaitEffect(long height) {
        loop.await(
                () -> Futures.collect(IntStream.range(0, client.getRouting().getPartitionCount())
                        .mapToObj(partition -> Futures.<PartitionStatus>call(
                                callback -> client.awaitSealed(partition, height, callback)))
                        .toList()),
                Duration.ofMinutes(2)
                        .plusMillis(client.getRouting().directory().parameters().getSettlementMarginMillis()));
    }

    /**
     * Waits until the orders of batch {@code height} are in effect, and then for up to 10 s until the recalled locks of {@code owners}
     * are empty. Returns the last status of each.
     */
    public List<OwnerStatus> awaitRecalls(List<PublicKey> owners, long height) {
        awaitEffect(height);
        long deadlineNanos = System.nanoTime() + RECALL_TIMEOUT.toNanos();
        Map<PublicKey, OwnerStatus> statuses = new LinkedHashMap<>();
        for (List<PublicKey> pending = owners; ; LockSupport.parkNanos(RECALL_POLL_INTERVAL.toNanos())) {
            boolean isLastPoll = System.nanoTime() - deadlineNanos >= 0;
            fetchStatuses(pending).forEach(status -> statuses.put(status.owner(), status));
            pending = statuses.values().stream()
                    .filter(status -> status.recalledAmount() > 0)
                    .map(OwnerStatus::owner)
                    .toList();
            if (pending.isEmpty() || isLastPoll) {
                return List.copyOf(statuses.values());
            }
        }
    }

    @Override
    public void close() {
        loop.environment().close();
    }

    private List<Decision> submitOrders(List<? extends Operation.OwnerOrder> list) {
        return loop.await(() -> orders.submitOrders(list));
    }
}
