package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.Vote;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.access.AccessTable;
import org.signonce.protocol.access.AttestedCall;
import org.signonce.protocol.access.GrowthReport;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.access.SignedQuery;
import org.signonce.protocol.api.gateway.AdvisedPayments;
import org.signonce.protocol.api.gateway.CoinUseRequest;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.MarkRequest;
import org.signonce.protocol.api.guarantor.OffsetRequest;
import org.signonce.protocol.api.guarantor.RecordQuery;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.ledger.AcquirerFeedMethods;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.api.ledger.BankMethods;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.ContinuedPaymentQuery;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.NoteQuery;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.api.ledger.OwnerLocksRequest;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.PageRequest;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.RegisteredTransferQuery;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.RevokedKeys;
import org.signonce.protocol.api.ledger.SettlementFeedMethods;
import org.signonce.protocol.api.ledger.SettlementFeedQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendFeedCursor;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.api.ledger.SpendFeedQuery;
import org.signonce.protocol.api.ledger.SupplyQuery;
import org.signonce.protocol.api.ledger.TransferQuery;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.protocol.api.watchtower.FeedCursor;
import org.signonce.protocol.api.watchtower.FeedQuery;
import org.signonce.protocol.api.watchtower.VoteReport;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.access.QuerySigner;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/** Calls every method with the network file, one merchant's API key, one received payment and a key of its own. */
final class AccessProbe implements AutoCloseable {
    /** Their answers name no key and change with time alone. */
    private static final Set<Method<?, ?>> CLOCK_METHODS = Set.of(
            AccessMethods.GET_CHALLENGE,
            LedgerMethods.GET_TIME,
            LedgerMethods.GET_STATUS,
            LedgerMethods.GET_BATCH,
            GatewayMethods.GET_TIME_BOUND);

    private final NetworkDirectory network;
    private final NetworkId networkId;
    private final GatewayCredential credential;
    private final Payment received;
    private final SigningKey ownKey = ClusterExtension.generateKey();
    private final ProductionEnvironment environment;
    private final QuerySigner signer;
    private final Map<String, String> answersByCall = new TreeMap<>();
    private final Set<Method<?, ?>> calledMethods = new HashSet<>();

    AccessProbe(NetworkDirectory network, GatewayCredential credential, Payment received, EnvironmentBuilder builder) {
        this.network = network;
        this.networkId = network.parameters().networkId();
        this.credential = credential;
        this.received = received;
        environment = builder.build();
        signer = new QuerySigner(environment, networkId);
        signer.setReaderKey(() -> ownKey);
    }

    /**
     * Returns the answers without their heights, by method name and call number.
     *
     * @param guess a correct guess of the shopper's next spend, which lacks only the shopper's signature
     */
    Map<String, String> callEveryMethod(Spend guess) throws Exception {
        answersByCall.clear();
        Spend toSelf = new Spend(
                networkId,
                guess.owner(),
                guess.committeeId(),
                guess.inputs(),
                received.spend().payee(),
                guess.paymentId());
        Spend asOwner = new Spend(
                networkId,
                ownKey.getPublicKey(),
                guess.committeeId(),
                guess.inputs(),
                received.spend().payee(),
                guess.paymentId());
        for (Spend spend : List.of(guess, toSelf, asOwner)) {
            Payment forged = new Payment(new SignedSpend(spend, ownKey.sign(spend.id())), received.locks());
            submitForgery(forged);
            requestRelease(forged);
            queryPayment(forged);
        }
        queryPayment(received);
        requestRelease(received);
        queryAccount(guess.owner());
        queryAccount(guess.payee().key());
        queryLock();
        queryNetwork();
        assertThat(calledMethods).containsExactlyInAnyOrderElementsOf(AccessTable.listMethods());
        return new TreeMap<>(answersByCall);
    }

    private void queryPayment(Payment payment) throws Exception {
        List<Spend> spends = List.of(payment.spend());
        callMethod(LedgerMethods.GET_SPEND_STATUSES, spends);
        callMethod(LedgerMethods.GET_SPEND_DETAILS, spends);
        callMethod(LedgerMethods.PROVE_REVERSALS, spends);
        callMethod(LedgerMethods.GET_SPEND_VERDICTS, List.of(payment.signedSpend()));
        callMethod(GatewayMethods.GET_PENDING_REASONS, List.of(payment.signedSpend()));
        callMethod(LedgerMethods.GET_COIN_USE, payment.signedSpend());
        callMethod(GatewayMethods.GET_COIN_USE, new CoinUseRequest(credential, payment.signedSpend()));
        callMethod(LedgerMethods.FIND_CONFLICTS, spends);
        callMethod(DeferredMethods.FIND_DOUBLE_SPENDS, payment.signedSpend());
        callMethod(
                DeferredMethods.GET_OFFLINE_POLICY,
                new DeferredMethods.PolicyRequest(credential, OfflinePolicy.Cursor.START));
        callMethod(
                DeferredMethods.COLLECT_DEFERRED_TAPS,
                new DeferredMethods.CollectRequest(
                        credential,
                        List.of(new OfflinePayment(
                                payment, 1, payment.signedSpend().signature()))));
        callMethod(
                OverlapMethods.FIND_OVERLAPS,
                List.of(new OverlapMethods.VotedRange(
                        Hash.ZERO, payment.spend().inputs().getFirst())));
        var lookup = new PaymentLookup(credential, payment.spend().paymentId());
        callMethod(GatewayMethods.FIND_PAYMENT, lookup);
        callMethod(GatewayMethods.RECORD_ACCEPTANCE, lookup);
        callMethod(GatewayMethods.FIND_ACCEPTANCE, lookup);
        callMethod(
                LedgerMethods.FIND_GATEWAY_SPENDS,
                new PaymentQuery(payment.spend().payee().key(), List.of(payment.id()), List.of(), true));
        callMethod(
                LedgerMethods.FIND_PAYMENTS,
                PaymentQuery.parseId(null, payment.id().toString()));
        for (PublicKey payee :
                List.of(ownKey.getPublicKey(), payment.spend().payee().key())) {
            callMethod(
                    LedgerMethods.FIND_PAYMENTS,
                    PaymentQuery.parseId(payee, payment.id().toString()));
            callMethod(
                    LedgerMethods.FIND_MORE_PAYMENTS,
                    new ContinuedPaymentQuery(
                            PaymentQuery.parseId(payee, payment.id().toString()),
                            PaymentEvent.Position.createStartOfBatch(0)));
        }
        callMethod(GatewayMethods.GET_PAYMENT_STATUS, List.of(new StatusRequest(credential, payment.spend())));
        callMethod(GatewayMethods.COMPLETE_SPENDS, List.of(new CompletionRequest(payment.signedSpend(), List.of())));
        callMethod(GuarantorMethods.VOTE, new VoteRequest(Integer.MAX_VALUE, List.of(payment)));
    }

    private void submitForgery(Payment payment) throws Exception {
        Spend spend = payment.spend();
        var requests = List.of(PaymentRequest.ofTerminal(credential, payment, spend.amount(), 20_000));
        // First, because the reversal changes the later answers for the same spend.
        callMethod(
                GatewayMethods.REVERSE_PAYMENTS,
                List.of(NamedReversal.ofCheckedSpend(new ReversalRequest(credential, payment), false)));
        callMethod(GatewayMethods.SUBMIT_PAYMENTS, requests);
        callMethod(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE, new AdvisedPayments(requests, 100));
        callMethod(GatewayMethods.SUBMIT_PAYMENTS_WITH_WEIGHTS, new AdvisedPayments(requests, 100));
        callMethod(GatewayMethods.CAPTURE_HOLDS, List.of());
        callMethod(GatewayMethods.REFUND_PAYMENTS, List.of(new RefundRequest(credential, spend, 1, 1)));
        callMethod(
                GuarantorMethods.MARK_REVERSED,
                new MarkRequest(
                        new VoteRequest(Integer.MAX_VALUE, List.of(payment)),
                        ReversalProof.signAll(networkId, List.of(spend.id()), ownKey)));

        Vote vote = Vote.sign(networkId, spend.id(), ownKey);
        byte[] bundle = new CertificateBundle(List.of(new Certificate(payment.signedSpend(), List.of(vote)))).encode();
        var evidence =
                new Evidence.DoubleVote(spend, vote, received.spend(), Vote.sign(networkId, received.id(), ownKey));
        callMethod(LedgerMethods.SUBMIT_CERTIFICATES, bundle);
        callMethod(RelayMethods.SUBMIT_CERTIFICATES, new RelayMethods.Request<>(0, bundle));
        Endorsement endorsed = Endorsement.sign(networkId, Endorsement.BUNDLE_DOMAIN, bundle, ownKey);
        callMethod(EndorsementMethods.SUBMIT_CERTIFICATES, endorsed);
        callMethod(RelayMethods.SUBMIT_ENDORSED_CERTIFICATES, new RelayMethods.Request<>(0, endorsed));
        callMethod(
                EndorsementMethods.APPROVE_MERCHANT,
                Endorsement.sign(
                        networkId,
                        Endorsement.MERCHANT_DOMAIN,
                        spend.payee().key().encode(),
                        ownKey));
        callMethod(WatchtowerMethods.GET_FEATURE_LEVEL, Empty.INSTANCE);
        callMethod(WatchtowerMethods.REPORT_VOTES, new VoteReport(true, bundle));
        callMethod(LedgerMethods.SUBMIT_EVIDENCE, evidence.encode());
        callMethod(WatchtowerMethods.SUBMIT_EVIDENCE, evidence);
        callMethod(
                LedgerMethods.SUBMIT_OPERATIONS,
                SignedOperation.LIST_CODEC.encode(Stream.<Operation>of(
                                new Operation.Reverse(spend),
                                new Operation.Refund(spend, 1),
                                new Operation.Reclaim(
                                        spend.committeeId(),
                                        spend.inputs().getFirst().lockId()))
                        .map(operation -> SignedOperation.sign(networkId, operation, 1, ownKey))
                        .toList()));
    }

    private void requestRelease(Payment payment) throws Exception {
        Input range = payment.spend().inputs().getFirst();
        var order = ReleaseOrder.sign(networkId, payment.locks().getFirst(), range.offset(), range.amount(), ownKey);
        var reversed = new ReleaseRequest.ReversedPayment(
                payment,
                ReversalProof.signAll(networkId, List.of(payment.id()), ownKey).getFirst());
        var statements = List.of(Statement.sign(networkId, range, List.of(), ownKey));
        callMethod(GatewayMethods.RELEASE_COINS, List.of(order));
        callMethod(GuarantorMethods.REQUEST_STATEMENTS, List.of(order, reversed));
        callMethod(WatchtowerMethods.REPORT_STATEMENTS, statements);
        callMethod(
                LedgerMethods.SUBMIT_CAPTURES,
                Endorsement.signCaptures(networkId, List.of(), ownKey).encode());
        callMethod(
                LedgerMethods.SUBMIT_RELEASES,
                CoinRelease.LIST_CODEC.encode(
                        List.of(new CoinRelease(order.getCommitteeId(), order.getOwner(), statements))));
    }

    private void queryAccount(PublicKey account) throws Exception {
        callMethod(LedgerMethods.GET_ACCOUNT, account);
        callMethod(LedgerMethods.GET_ACCOUNT_DETAILS, account);
        callMethod(LedgerMethods.GET_CLAIM_TOTALS, account);
        callMethod(LedgerMethods.GET_OWED_AMOUNT, account);
        callMethod(LockLimit.GET_LOCK_LIMIT, Empty.INSTANCE);
        callMethod(BankMethods.GET_MINTERS, Empty.INSTANCE);
        callMethod(BankMethods.GET_MINT, new BankReference("a"));
        callMethod(BankMethods.GET_REDEMPTION, new RedemptionQuery(account, new BankReference("a")));
        callMethod(BankMethods.READ_SUPPLY_CHANGES, new SupplyQuery(/* readsRedemptions= */ false, 0, 0, 10));
        callMethod(OwnerMethods.GET_OWNER_STATUS, account);
        callMethod(OwnerMethods.GET_CURRENT_OWNER_STATUS, account);
        callMethod(OwnerMethods.TAKE_RECALLS, List.of());
        callMethod(OwnerMethods.GET_LOCK_RESTRICTIONS, List.of(account));
        callMethod(
                LedgerMethods.READ_PAYMENT_FEED,
                new PaymentFeedQuery(account, null, PaymentEvent.Position.createStartOfBatch(1), 10));
        callMethod(
                LedgerMethods.READ_TRANSFERS, new TransferQuery(account, PaymentEvent.Position.createStartOfBatch(1)));
        callMethod(LedgerMethods.GET_REGISTERED_TRANSFER, new RegisteredTransferQuery(account, new PaymentId(0, 0, 0)));
        callMethod(LedgerMethods.GET_NOTES, new NoteQuery(account, List.of(Hash.ZERO)));
        callMethod(AcquirerFeedMethods.GET_MANY_NOTES, List.of(new NoteQuery(account, List.of(Hash.ZERO))));
        callMethod(
                AcquirerFeedMethods.READ_ACQUIRER_FEED,
                new AcquirerFeedQuery(account, List.of(), null, PaymentEvent.Position.createStartOfBatch(1), 10));
        callMethod(LedgerMethods.GET_MOVEMENTS, new MovementQuery(account, 0, Long.MAX_VALUE, Long.MAX_VALUE, 10));
        callMethod(LedgerMethods.READ_FUNDINGS, new MovementQuery(account, 0, Long.MAX_VALUE, Long.MAX_VALUE, 10));
        callMethod(LedgerMethods.GET_OWNER_LOCKS, new OwnerLocksRequest(0, account, null));
        callMethod(LedgerMethods.GET_REVERSAL_KEY_ACCOUNTS, new ReversalKeyQuery(account, null, 10));
        callMethod(LedgerMethods.GET_ACQUIRER, account);
        callMethod(ReturnMethods.TAKE_VOIDED_SPENDS, new VoidedSpendQuery(account, 10, false, false, List.of()));
        callMethod(LedgerMethods.WATCH_FUNDS, new FundsQuery(0, account, List.of(), 0, 0));
        callMethod(LedgerMethods.GET_BOND, account);
        callMethod(LedgerMethods.GET_BOND_DETAILS, account);
        callMethod(
                AccessMethods.RUN_ATTESTED_CALL,
                new AttestedCall(Hash.ZERO, LedgerMethods.GET_ACCOUNT.id(), account.encode()));
        callMethod(
                AccessMethods.RUN_SIGNED_QUERY,
                new SignedQuery(
                        account,
                        Hash.ZERO,
                        LedgerMethods.GET_ACCOUNT.id(),
                        account.encode(),
                        List.of(),
                        received.signedSpend().signature()));
    }

    private void queryLock() throws Exception {
        long partitionKey = received.spend().partitionKey();
        Hash lockId = received.spend().inputs().getFirst().lockId();
        var references = List.of(new LockReference(partitionKey, lockId.word0(), lockId.word1()));
        callMethod(LedgerMethods.GET_LOCK, lockId);
        callMethod(LedgerMethods.PROVE_LOCKS, List.of(lockId));
        callMethod(LedgerMethods.GET_SPENT_RANGES, references);
        callMethod(LedgerMethods.GET_CLOSED_LOCK_NUMBERS, references);
        callMethod(GuarantorMethods.GET_OFFSETS, new OffsetRequest(partitionKey, List.of(lockId)));
        callMethod(
                GuarantorMethods.GET_RECORDS,
                new RecordQuery(partitionKey, List.of(new Input(lockId, 0, Integer.MAX_VALUE))));
    }

    private void queryNetwork() throws Exception {
        callMethod(AccessMethods.GET_CHALLENGE, Empty.INSTANCE);
        callMethod(AccessMethods.GET_ACCESS_POLICY, Empty.INSTANCE);
        callMethod(AccessMethods.GET_ANNOUNCEMENTS, Hash.ZERO);
        callMethod(AccessMethods.GET_ENDORSED_ANNOUNCEMENTS, Hash.ZERO);
        callMethod(AccessMethods.EXCHANGE_GROWTH, new GrowthReport("operator-0", 0, true));
        callMethod(
                AccessMethods.PUT_ANNOUNCEMENT,
                OperatorAnnouncement.sign(
                        networkId,
                        1,
                        new OperatorRecord(ownKey.getPublicKey(), "operator-0", "", List.of()),
                        List.of(),
                        ownKey));
        callMethod(AccessMethods.SET_ACCESS_POLICY, new AccessPolicy(1_000, false, List.of(), List.of()));
        callMethod(GuarantorMethods.GET_ROUTING_TABLE, Empty.INSTANCE);
        callMethod(GuarantorMethods.GET_FEATURE_LEVEL, Empty.INSTANCE);
        callMethod(LedgerMethods.GET_TIME, Hash.ZERO);
        callMethod(RelayMethods.GET_TIME, new RelayMethods.Request<>(0, Hash.ZERO));
        callMethod(LedgerMethods.GET_STATUS, 0L);
        callMethod(LedgerMethods.GET_BATCH, 1L);
        callMethod(LedgerMethods.EXPORT_BATCH, new PageRequest(1, 0));
        callMethod(LedgerMethods.GET_LOCK_IDS, new PageRequest(1, 0));
        callMethod(LedgerMethods.GET_EARLY_REVERSALS, new PageRequest(1, 0));
        callMethod(LedgerMethods.GET_REGISTRY, Empty.INSTANCE);
        callMethod(LedgerMethods.GET_REGISTRY_DETAILS, Empty.INSTANCE);
        callMethod(RevocationMethods.GET_REVOKED_KEYS, Empty.INSTANCE);
        callMethod(RevocationMethods.GET_OPERATOR_IDENTITIES, Empty.INSTANCE);
        callMethod(RelayMethods.PUT_REVOKED_KEYS, RevokedKeys.sign(networkId, List.of(), ownKey));
        callMethod(RelayMethods.GET_REVOKED_KEYS, new RelayMethods.Request<>(0, Empty.INSTANCE));
        callMethod(LedgerMethods.GET_POLICY, Empty.INSTANCE);
        callMethod(LedgerMethods.POLL_EVIDENCE, 0L);
        callMethod(
                SpendFeedMethods.READ_SPEND_FEED,
                new SpendFeedQuery(
                        network.operators().getFirst().key(),
                        KeyRange.ALL,
                        SpendFeedCursor.of(SpendFeedPosition.START)));
        callMethod(
                SettlementFeedMethods.READ_SETTLEMENT_FEED,
                new SettlementFeedQuery(network.operators().getFirst().key(), KeyRange.ALL, 0));
        callMethod(
                OwnerMethods.READ_RESTRICTIONS,
                new SettlementFeedQuery(network.operators().getFirst().key(), KeyRange.ALL, 0));
        callMethod(GatewayMethods.GET_TIME_BOUND, Empty.INSTANCE);
        callMethod(WatchtowerMethods.READ_FEED, new FeedQuery(FeedCursor.START, false, 0));
    }

    /** Calls anonymously, and with a proof of {@code ownKey} and the received locks if the server demands a proof. */
    private <Q, R> void callMethod(Method<Q, R> method, Q request) throws Exception {
        calledMethods.add(method);
        String callName = method.name() + " " + answersByCall.size();
        List<Lock> locks = received.locks().stream().map(ProvenLock::lock).toList();
        ClusterExtension.waitUntil(callName + " has a final answer", () -> {
            String answer = environment
                    .<CallResult<R>>await(callback -> signer.sendQuery(
                            findServer(method),
                            EncodedRequest.of(method, request),
                            locks,
                            ClusterExtension.TIMEOUT,
                            callback))
                    .toString();
            answersByCall.put(
                    callName,
                    CLOCK_METHODS.contains(method)
                            ? ""
                            : answer.replaceAll(
                                    "(?i)(height|signature|percent|endKeyHash|allowsHedges|timeBoundMillis)=\\w+|weights=\\[.*\\],",
                                    ""));
            return Stream.of("UNAVAILABLE", "OVERLOADED", "IN_PROGRESS").noneMatch(answer::contains);
        });
    }

    private Endpoint findServer(Method<?, ?> method) {
        return switch (method.name().substring(0, method.name().indexOf('.'))) {
            case "guarantor" -> network.operators().getFirst().seedEndpoints().getFirst();
            case "gateway" -> network.gatewayGroups().getFirst().members().getFirst();
            case "watchtower" -> network.watchtowerGroups().getFirst().members().getFirst();
            default -> network.ledgerPartitions().getFirst().primary();
        };
    }

    @Override
    public void close() {
        environment.close();
    }
}
