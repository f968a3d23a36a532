package org.signonce.cluster.console;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.cluster.CommitteeStates;
import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.NetworkPolicy.CommitteeState;
import org.signonce.protocol.api.ledger.OperatorIdentity;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.api.ledger.Registry;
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
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);
    private static final int SPEND_ENTRY_TAG = 1;
    private static final int PAYMENTS_PER_BATCH = 4;
    private static final int MAX_RECENT_PAYMENTS = 8;
    private static final int MAX_CATCH_UP_BATCHES = 8;
    private static final int MAX_OTHER_SPENDS = 8;

    /** @param totals null unless every partition has answered */
    record State(Snapshot.@Nullable LedgerView totals, List<Integer> silentPartitions) {}

    private final ProductionEnvironment environment;
    private final NetworkDirectory network;
    private final LedgerClient client;
    private volatile Registry registry;
    private volatile NetworkPolicy policy;
    private volatile List<PublicKey> revokedKeys = List.of();
    private volatile List<Snapshot.RecentPayment> recentPayments = List.of();
    private volatile @Nullable Progress progress;
    private final AtomicBoolean isSampleRequested = new AtomicBoolean();
    private long registryHeight;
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
    State fetchState() {
        List<CallResult<PartitionStatus>> results = IntStream.range(
                        0, network.ledgerPartitions().size())
                .mapToObj(partition -> environment.<CallResult<PartitionStatus>>submit(
                        callback -> client.getStatus(partition, callback)))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
        List<Integer> silentPartitions = IntStream.range(0, results.size())
                .filter(partition -> results.get(partition) instanceof CallResult.Failure<PartitionStatus>)
                .boxed()
                .toList();
        if (!silentPartitions.isEmpty()) {
            return new State(null, silentPartitions);
        }
        Snapshot.LedgerView view =
                sumStatuses(results.stream().map(CallResult::getOrThrow).toList());
        Progress previous = progress;
        progress = new Progress(
                view.sealedHeight(),
                view.confirmedHeight(),
                previous != null && previous.sealedHeight() == view.sealedHeight()
                        ? previous.sealedNanos()
                        : System.nanoTime());
        if (registryHeight < view.sealedHeight()) {
            registry = this.<Registry>call(client::getRegistry);
            policy = this.<NetworkPolicy>call(client::getPolicy);
            revokedKeys = OperatorIdentity.listRevokedKeys(call(client::getOperatorIdentities));
            registryHeight = view.sealedHeight();
        }
        if (isSampleRequested.getAndSet(false)) {
            sampledHeight = Math.max(sampledHeight, view.sealedHeight() - MAX_CATCH_UP_BATCHES);
            for (; sampledHeight < view.sealedHeight(); sampledHeight++) {
                samplePayments(sampledHeight + 1);
            }
        }
        return new State(view, List.of());
    }

    /** Makes the next {@link #fetchState} read payments from the new batches. */
    void requestPaymentSample() {
        isSampleRequested.set(true);
    }

    /** Returns the time since the console first saw the newest sealed batch, or 0 if it has seen none. */
    double getBatchAgeSeconds() {
        Progress current = progress;
        return current == null ? 0 : (double) (System.nanoTime() - current.sealedNanos()) / 1e9;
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
        return (double) unconfirmedMillis / 1e3 + getBatchAgeSeconds();
    }

    Registry getRegistry() {
        return registry;
    }

    List<PublicKey> listRevokedKeys() {
        return revokedKeys;
    }

    CommitteeState getCommitteeState(int committeeId) {
        return CommitteeStates.getState(policy, committeeId);
    }

    List<Snapshot.RecentPayment> getRecentPayments() {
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

    Optional<PaymentPath> findPayment(PaymentQuery query) {
        List<PaymentHistory> found =
                call(callback -> client.getMerchantQueries().findPayments(query, callback));
        List<Hash> otherSpendIds = found.stream()
                .skip(1)
                .limit(MAX_OTHER_SPENDS)
                .map(other -> other.getSpend().id())
                .toList();
        return found.stream().findFirst().map(payment -> describePayment(payment, otherSpendIds));
    }

    private static Snapshot.LedgerView sumStatuses(List<PartitionStatus> statuses) {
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
            List<Spend> entries = decodeSpends(page.getOrThrow());
            if (!entries.isEmpty()) {
                recentPayments = Stream.concat(
                                entries.stream()
                                        .map(spend ->
                                                new Snapshot.RecentPayment(spend.id(), Long.toString(spend.amount()))),
                                recentPayments.stream())
                        .limit(MAX_RECENT_PAYMENTS)
                        .toList();
                return;
            }
        }
    }

    private List<Spend> decodeSpends(ExportPage page) {
        var pageReader = new ByteReader(network.parameters().networkId(), page.entries());
        List<Spend> entries = new ArrayList<>();
        while (pageReader.getRemaining() > 0 && entries.size() < PAYMENTS_PER_BATCH) {
            var reader = new ByteReader(pageReader.getNetworkId(), pageReader.readBytes("entry", Integer.MAX_VALUE));
            if (reader.readByte() == SPEND_ENTRY_TAG) {
                Outcome.readFrom(reader);
                MemberSet.readFrom(reader);
                entries.add(Spend.readFrom(reader));
            }
        }
        return entries;
    }

    private Optional<Committee> findCommittee(int committeeId) {
        return registry.committees().stream()
                .filter(committee -> committee.id() == committeeId)
                .findFirst();
    }

    private PaymentPath describePayment(PaymentHistory payment, List<Hash> otherSpendIds) {
        Spend spend = payment.getSpend();
        if (findCommittee(spend.committeeId()).isEmpty()) {
            registry = this.<Registry>call(client::getRegistry);
        }
        Committee committee = findCommittee(spend.committeeId()).orElseThrow();
        PaymentEvent certificate = payment.findCertificate();
        SpendDetails details = call(callback -> client.getSpendDetails(spend, callback));
        Decision decision = details.status().certificate();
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
                                certificate != null && certificate.voters().contains(index)))
                        .toList(),
                decision == null ? null : decision.outcome().getExternalName(),
                decision == null ? null : decision.height(),
                PaymentPath.Settlement.fromDetails(details),
                otherSpendIds);
    }

    private <T> T call(Consumer<Consumer<CallResult<T>>> operation) {
        return environment.await(operation).getOrThrow();
    }
}
