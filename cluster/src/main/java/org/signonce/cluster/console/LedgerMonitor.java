package org.signonce.cluster.console;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.CommitteeStates;
import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.NetworkPolicy.CommitteeState;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/** The console's blocking ledger queries. One thread at a time calls {@link #fetchState}; any calls the others. */
final class LedgerMonitor {
    /** The ledger has no index by spend ID, so a search reads at most this many export pages. */
    static final int MAX_SEARCH_PAGES = 256;

    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);
    private static final int SPEND_ENTRY_TAG = 1;
    private static final int PAYMENTS_PER_BATCH = 4;
    private static final int MAX_RECENT_PAYMENTS = 8;
    private static final int MAX_CATCH_UP_BATCHES = 8;

    private record SpendEntry(Outcome outcome, MemberSet voters, Spend spend) {}

    private final ProductionEnvironment environment;
    private final NetworkDirectory network;
    private final LedgerClient client;
    private volatile Registry registry;
    private volatile NetworkPolicy policy;
    private volatile List<PaymentPath> recentPayments = List.of();
    private volatile @Nullable Progress progress;
    private long sampledHeight;

    /** The heights last seen, and when the sealed height was first seen. */
    private record Progress(long sealedHeight, long confirmedHeight, long sealedNanos) {}

    LedgerMonitor(ProductionEnvironment environment, NetworkDirectory network) {
        this.environment = environment;
        this.network = network;
        client = new LedgerClient(environment, network, RETRY_TIMEOUT);
        registry = new Registry(network.committees(), List.of(), List.of(), List.of());
        policy = NetworkPolicy.fromRegistry(registry);
    }

    /** Reads every partition's status and, after a new batch, the registry and a sample of the batch's payments. */
    Snapshot.LedgerView fetchState() {
        Snapshot.LedgerView view = fetchTotals();
        Progress previous = progress;
        progress = new Progress(
                view.sealedHeight(),
                view.confirmedHeight(),
                previous != null && previous.sealedHeight() == view.sealedHeight()
                        ? previous.sealedNanos()
                        : System.nanoTime());
        if (sampledHeight < view.sealedHeight()) {
            registry = this.<Registry>call(client::getRegistry);
            policy = this.<NetworkPolicy>call(client::getPolicy);
            sampledHeight = Math.max(sampledHeight, view.sealedHeight() - MAX_CATCH_UP_BATCHES);
            for (; sampledHeight < view.sealedHeight(); sampledHeight++) {
                samplePayments(sampledHeight + 1);
            }
        }
        return view;
    }

    /** Returns the time since the newest confirmed batch was sealed. It keeps growing while the ledger is down. */
    @Nullable
    Double estimateSettlementLagSeconds() {
        Progress current = progress;
        if (current == null) {
            return null;
        }
        long unconfirmedMillis = (current.sealedHeight() - current.confirmedHeight())
                * network.parameters().batchIntervalMillis();
        return (double) unconfirmedMillis / 1e3 + (double) (System.nanoTime() - current.sealedNanos()) / 1e9;
    }

    Registry getRegistry() {
        return registry;
    }

    CommitteeState getCommitteeState(int committeeId) {
        return CommitteeStates.getState(policy, committeeId);
    }

    List<PaymentPath> getRecentPayments() {
        return recentPayments;
    }

    /** Returns the operator's organization, or its key if it is not registered. */
    String getOperatorName(PublicKey key) {
        return network.findOperator(key)
                .map(NetworkDirectory.Operator::organization)
                .or(() -> registry.joinedOperators().stream()
                        .filter(operator -> operator.key().equals(key))
                        .map(operator -> operator.organization())
                        .findFirst())
                .orElseGet(key::toString);
    }

    /** Searches the sealed batches, the newest first. */
    Optional<PaymentPath> findPayment(Hash spendId) {
        int remainingPages = MAX_SEARCH_PAGES;
        registry = this.<Registry>call(client::getRegistry);
        for (long height = fetchTotals().sealedHeight(); height > 0; height--) {
            for (int partition = 0; partition < network.ledgerPartitions().size(); partition++) {
                int cursor = 0;
                do {
                    if (remainingPages-- == 0) {
                        return Optional.empty();
                    }
                    ExportPage page = fetchPage(partition, height, cursor);
                    for (SpendEntry entry : decodeSpends(page, Integer.MAX_VALUE)) {
                        if (entry.spend().id().equals(spendId)) {
                            return Optional.of(describePayment(entry, partition, height));
                        }
                    }
                    cursor = page.nextCursor();
                } while (cursor != 0);
            }
        }
        return Optional.empty();
    }

    private Snapshot.LedgerView fetchTotals() {
        List<PartitionStatus> statuses = IntStream.range(
                        0, network.ledgerPartitions().size())
                .mapToObj(partition -> this.<PartitionStatus>call(callback -> client.getStatus(partition, callback)))
                .toList();
        return new Snapshot.LedgerView(
                statuses.stream()
                        .mapToLong(PartitionStatus::getSealedHeight)
                        .min()
                        .orElseThrow(),
                statuses.stream()
                        .mapToLong(PartitionStatus::confirmedHeight)
                        .min()
                        .orElseThrow(),
                statuses.stream().mapToLong(PartitionStatus::certificateCount).sum(),
                statuses.stream().mapToLong(PartitionStatus::liveLockCount).sum());
    }

    /** Reads first pages only, and stops at the first partition with payments, so the cost is independent of load. */
    private void samplePayments(long height) {
        int partitionCount = network.ledgerPartitions().size();
        for (int index = 0; index < partitionCount; index++) {
            int partition = (int) ((height + index) % partitionCount);
            CallResult<ExportPage> page =
                    environment.await(callback -> client.exportBatch(partition, height, 0, callback));
            // A console without the ledger organization's certificate shows no payments of a private network.
            if (page instanceof CallResult.Failure<ExportPage> failure && failure.code() == ErrorCode.UNAUTHENTICATED) {
                return;
            }
            List<SpendEntry> entries = decodeSpends(page.getOrThrow(), PAYMENTS_PER_BATCH);
            if (!entries.isEmpty()) {
                recentPayments = Stream.concat(
                                entries.stream().map(entry -> describePayment(entry, partition, height)),
                                recentPayments.stream())
                        .limit(MAX_RECENT_PAYMENTS)
                        .toList();
                return;
            }
        }
    }

    private ExportPage fetchPage(int partition, long height, int cursor) {
        return call(callback -> client.exportBatch(partition, height, cursor, callback));
    }

    private List<SpendEntry> decodeSpends(ExportPage page, int maxCount) {
        var pageReader = new ByteReader(network.parameters().networkId(), page.entries());
        List<SpendEntry> entries = new ArrayList<>();
        while (pageReader.getRemaining() > 0 && entries.size() < maxCount) {
            var reader = new ByteReader(pageReader.getNetworkId(), pageReader.readBytes("entry", Integer.MAX_VALUE));
            if (reader.readByte() == SPEND_ENTRY_TAG) {
                entries.add(
                        new SpendEntry(Outcome.readFrom(reader), MemberSet.readFrom(reader), Spend.readFrom(reader)));
            }
        }
        return entries;
    }

    private PaymentPath describePayment(SpendEntry entry, int partition, long height) {
        Spend spend = entry.spend();
        Committee committee = registry.committees().stream()
                .filter(candidate -> candidate.id() == spend.committeeId())
                .findFirst()
                .orElseThrow();
        SealedBatch batch = call(callback -> client.getBatch(partition, height, callback));
        SpendDetails details = call(callback -> client.getSpendDetails(spend, callback));
        return new PaymentPath(
                spend.id(),
                spend.owner(),
                spend.payee().key(),
                Long.toString(spend.amount()),
                Long.toString(spend.paymentId().terminalId()),
                spend.inputs().stream()
                        .map(input -> new PaymentPath.InputView(
                                input.lockId(), Long.toString(input.offset()), Long.toString(input.end())))
                        .toList(),
                committee.id(),
                committee.threshold(),
                IntStream.range(0, committee.size())
                        .mapToObj(index -> new PaymentPath.VoteView(
                                getOperatorName(committee.operators().get(index)),
                                entry.voters().contains(index)))
                        .toList(),
                partition,
                entry.outcome().getExternalName(),
                PaymentPath.Settlement.fromDetails(details),
                height,
                batch.header().header().computeHash(network.parameters().networkId()));
    }

    private <T> T call(Consumer<Consumer<CallResult<T>>> operation) {
        return environment.await(operation).getOrThrow();
    }
}
