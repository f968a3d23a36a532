package org.signonce.client.ledger;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Lock;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.BankMethods;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.CoinUse;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.EarlyReversalPage;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.FundingPage;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockIdPage;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.MovementPage;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorIdentity;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerLocksPage;
import org.signonce.protocol.api.ledger.OwnerLocksRequest;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.OwnerRestriction;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.api.ledger.PageRequest;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.RegisteredTransferQuery;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.RegistryDetails;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.protocol.api.ledger.ReversalKeyPage;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.api.ledger.ReversalStatus;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.api.ledger.SpendVerdict;
import org.signonce.protocol.api.ledger.TimeReply;
import org.signonce.protocol.api.ledger.TransferPage;
import org.signonce.protocol.api.ledger.TransferQuery;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/**
 * Calls the ledger: routes each request to its partition, verifies receipts and time replies, and retries retryable
 * errors with backoff until {@code retryTimeout} has passed. Every request is idempotent, so a caller may repeat one
 * that failed. A refusal by the ledger is a successful call whose {@link Decision} says so.
 */
public final class LedgerClient {
    public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration OPTIONAL_QUERY_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration VOIDED_SPENDS_TIMEOUT = ReturnMethods.MAX_POLL_DURATION.plusSeconds(2);
    private static final Duration TIME_QUERY_TIMEOUT = Duration.ofSeconds(2);

    /** A funding operation weighs one item more for each of this many locks, which keeps submissions near 1 MB. */
    private static final int LOCKS_PER_ITEM = 16;

    private final Environment environment;
    private final NetworkParameters parameters;
    private final LedgerRouting routing;
    private final PrimaryCaller caller;
    private final MerchantQueries merchantQueries;
    private final SpendQueries spendQueries;
    private @Nullable Supplier<SigningKey> readerKey;

    public LedgerClient(Environment environment, NetworkDirectory directory) {
        this(environment, directory, DEFAULT_RETRY_TIMEOUT);
    }

    /** @param retryTimeout no attempt starts after this time; zero means one attempt */
    public LedgerClient(Environment environment, NetworkDirectory directory, Duration retryTimeout) {
        this.environment = environment;
        this.parameters = directory.parameters();
        this.routing = new LedgerRouting(directory);
        this.caller = new PrimaryCaller(environment, routing, retryTimeout);
        this.merchantQueries = new MerchantQueries(environment, routing, caller);
        this.spendQueries = new SpendQueries(environment, routing, caller);
    }

    /** Makes this client prove the key for queries that a private network restricts, and returns this client. */
    public LedgerClient setReaderKey(Supplier<SigningKey> keySource) {
        readerKey = keySource;
        caller.setReaderKey(keySource);
        return this;
    }

    public LedgerRouting getRouting() {
        return routing;
    }

    /** Signs {@code operation} with a random nonce. Keep the result to retry the same order. */
    public SignedOperation signOperation(Operation operation, SigningKey signerKey) {
        return SignedOperation.sign(
                parameters.networkId(), operation, environment.getRandom().nextLong(), signerKey);
    }

    public void submitOperation(SignedOperation operation, Consumer<CallResult<Decision>> callback) {
        submitOperations(List.of(operation), result -> callback.accept(result.map(List::getFirst)));
    }

    /** Submits any number of operations. Those of one partition run in list order. */
    public void submitOperations(List<SignedOperation> operations, Consumer<CallResult<List<Decision>>> callback) {
        new PartitionedCall<SignedOperation, Decision>(
                        operations,
                        signed -> countItems(signed.operation()),
                        LedgerMethods.MAX_ITEMS,
                        (partition, chunk, onDecided) -> submit(
                                partition,
                                LedgerMethods.SUBMIT_OPERATIONS,
                                SignedOperation.LIST_CODEC.encode(chunk),
                                result -> explainOldRules(partition, chunk, result.map(Receipt::decisions), onDecided)),
                        callback)
                .start(environment, routing::getOperationPartition);
    }

    private static int countItems(Operation operation) {
        Operation inner = operation instanceof Operation.FundRequest request ? request.funding() : operation;
        return inner instanceof Operation.FundLocks funding
                ? 1 + funding.orders().size() / LOCKS_PER_ITEM
                : 1;
    }

    /** A primary of release 0.4.0 cannot decode the bank operations and the lock limit. They can succeed after its upgrade. */
    private void explainOldRules(
            int partition,
            List<SignedOperation> operations,
            CallResult<List<Decision>> result,
            Consumer<CallResult<List<Decision>>> callback) {
        boolean mayBeUnknown = result instanceof CallResult.Failure<List<Decision>> failure
                && failure.code() == ErrorCode.MALFORMED
                && operations.stream()
                        .map(SignedOperation::operation)
                        .anyMatch(operation -> operation instanceof Operation.BankOperation
                                || operation instanceof Operation.SetLockLimit);
        if (!mayBeUnknown) {
            callback.accept(result);
            return;
        }
        getPolicy(
                partition,
                CallResult.forwardFailure(
                        callback,
                        policy -> callback.accept(
                                policy.rulesVersion() < BankMethods.RULES_VERSION
                                        ? new CallResult.Failure<>(
                                                ErrorCode.UNAVAILABLE,
                                                "this needs ledger rules version %d, which starts a few batches after every ledger node is upgraded"
                                                        .formatted(BankMethods.RULES_VERSION))
                                        : result)));
    }

    /** Submits an encoded {@link CertificateBundle} whose spends all belong to {@code partition}. */
    public void submitBundle(int partition, byte[] encodedBundle, Consumer<CallResult<Receipt>> callback) {
        submit(
                partition,
                LedgerMethods.SUBMIT_CERTIFICATES,
                encodedBundle,
                CallResult.forwardFailure(callback, receipt -> {
                    Endorsement endorsement = endorseClaims(encodedBundle, receipt);
                    if (endorsement == null) {
                        callback.accept(new CallResult.Success<>(receipt));
                        return;
                    }
                    caller.call(
                            partition,
                            EndorsementMethods.SUBMIT_CERTIFICATES,
                            endorsement,
                            result -> callback.accept(PrimaryCaller.requireValid(
                                            result, second -> second.verify(parameters, endorsement.encode()))
                                    .map(_ -> receipt)));
                }));
    }

    /**
     * Signs a bundle with the reader key, so that its claims rank first if that is an acquirer's reversal key, although the ledger may
     * not know this caller's certificate. Returns null without a key, or if {@code receipt} shows no claim.
     */
    public @Nullable Endorsement endorseClaims(byte[] encodedBundle, Receipt receipt) {
        return readerKey != null
                        && receipt.decisions().stream().anyMatch(decision -> decision.outcome() == Outcome.CLAIMED)
                ? Endorsement.sign(parameters.networkId(), Endorsement.BUNDLE_DOMAIN, encodedBundle, readerKey.get())
                : null;
    }

    /** See {@link EndorsementMethods#APPROVE_MERCHANT}. */
    public void approveMerchant(PublicKey account, SigningKey reversalKey, Consumer<CallResult<Empty>> callback) {
        caller.call(
                LedgerRouting.COORDINATOR_PARTITION,
                EndorsementMethods.APPROVE_MERCHANT,
                Endorsement.sign(parameters.networkId(), Endorsement.MERCHANT_DOMAIN, account.encode(), reversalKey),
                callback);
    }

    /** Submits any number of certificates. */
    public void submitCertificates(List<Certificate> certificates, Consumer<CallResult<List<Decision>>> callback) {
        new PartitionedCall<Certificate, Decision>(
                        certificates,
                        _ -> 1,
                        LedgerMethods.MAX_ITEMS / 4,
                        (partition, chunk, onDecided) -> submitBundle(
                                partition,
                                new CertificateBundle(chunk).encode(),
                                result -> onDecided.accept(result.map(Receipt::decisions))),
                        callback)
                .start(environment, certificate -> routing.getSpendPartition(certificate.spend()));
    }

    /** Submits an encoded {@link Endorsement} of captures whose holds all belong to {@code partition}. */
    public void submitCaptures(int partition, byte[] submission, Consumer<CallResult<List<Decision>>> callback) {
        submit(
                partition,
                LedgerMethods.SUBMIT_CAPTURES,
                submission,
                result -> callback.accept(result.map(Receipt::decisions)));
    }

    /** Submits any number of releases. */
    public void submitReleases(List<CoinRelease> releases, Consumer<CallResult<List<Decision>>> callback) {
        new PartitionedCall<CoinRelease, Decision>(
                        releases,
                        _ -> 1,
                        CoinRelease.MAX_LIST_SIZE,
                        (partition, chunk, onDecided) -> submit(
                                partition,
                                LedgerMethods.SUBMIT_RELEASES,
                                CoinRelease.LIST_CODEC.encode(chunk),
                                result -> onDecided.accept(result.map(Receipt::decisions))),
                        callback)
                .start(environment, release -> routing.getLockPartition(release.committeeId(), release.owner()));
    }

    /** Submits evidence to the partition of its first spend, which publishes it and convicts the operator. */
    public void submitEvidence(Evidence evidence, Consumer<CallResult<Decision>> callback) {
        submit(
                routing.getSpendPartition(evidence.firstSpend()),
                LedgerMethods.SUBMIT_EVIDENCE,
                evidence.encode(),
                result -> callback.accept(
                        result.map(receipt -> receipt.decisions().getFirst())));
    }

    /**
     * Returns the time of the newest batch, verified against a fresh nonce. Any partition can answer. It makes one
     * attempt, because a time bound starts when the question was asked.
     */
    public void getTimeMillis(int partition, Consumer<CallResult<Long>> callback) {
        Hash nonce = Hash.createRandom(environment.getRandom());
        environment
                .getNetwork()
                .call(
                        routing.getPrimary(partition),
                        LedgerMethods.GET_TIME,
                        nonce,
                        TIME_QUERY_TIMEOUT,
                        result -> callback.accept(
                                PrimaryCaller.requireValid(result, reply -> reply.verify(parameters, nonce))
                                        .map(reply -> parameters.getBatchTimeMillis(reply.height()))));
    }

    /** Returns the height of the last batch that the partition has closed. Its next operation is in the batch after that. */
    public void getClosedHeight(int partition, Consumer<CallResult<Long>> callback) {
        caller.call(
                partition, LedgerMethods.GET_TIME, Hash.ZERO, result -> callback.accept(result.map(TimeReply::height)));
    }

    public void getStatus(int partition, Consumer<CallResult<PartitionStatus>> callback) {
        caller.call(partition, LedgerMethods.GET_STATUS, 0L, callback);
    }

    /** Waits, for as long as the partition answers, until it knows that batch {@code height} is sealed. */
    public void awaitSealed(int partition, long height, Consumer<CallResult<PartitionStatus>> callback) {
        caller.call(partition, LedgerMethods.GET_STATUS, height, result -> {
            if (result instanceof CallResult.Success<PartitionStatus>(PartitionStatus status)
                    && status.getSealedHeight() < height) {
                awaitSealed(partition, height, callback);
            } else {
                callback.accept(result);
            }
        });
    }

    /** Waits, for as long as the partition answers, until it knows that batch {@code height} is confirmed. */
    public void awaitConfirmed(int partition, long height, Consumer<CallResult<PartitionStatus>> callback) {
        awaitSealed(partition, height + parameters.confirmationDepth() - 1, callback);
    }

    /** Fails with {@code NOT_FOUND} until the batch is sealed. */
    public void getBatch(int partition, long height, Consumer<CallResult<SealedBatch>> callback) {
        caller.call(partition, LedgerMethods.GET_BATCH, height, callback);
    }

    /** Fails with {@code NOT_FOUND} until the batch is sealed. The first page has {@code cursor} 0. */
    public void exportBatch(int partition, long height, int cursor, Consumer<CallResult<ExportPage>> callback) {
        caller.call(partition, LedgerMethods.EXPORT_BATCH, new PageRequest(height, cursor), callback);
    }

    public void getAccount(PublicKey account, Consumer<CallResult<AccountStatus>> callback) {
        caller.call(routing.getAccountPartition(account), LedgerMethods.GET_ACCOUNT, account, callback);
    }

    /** Asks one partition; {@link MovementReader} merges the answers of all. */
    public void getMovements(int partition, MovementQuery query, Consumer<CallResult<MovementPage>> callback) {
        caller.call(partition, LedgerMethods.GET_MOVEMENTS, query, callback);
    }

    public void readFundings(MovementQuery query, Consumer<CallResult<FundingPage>> callback) {
        caller.call(routing.getAccountPartition(query.account()), LedgerMethods.READ_FUNDINGS, query, callback);
    }

    /** Fails with {@code NOT_FOUND} until the lock is certified or its batch has ended. */
    public void getLock(int committeeId, PublicKey owner, Hash lockId, Consumer<CallResult<LockStatus>> callback) {
        caller.call(routing.getLockPartition(committeeId, owner), LedgerMethods.GET_LOCK, lockId, callback);
    }

    /** Returns the locks of {@code owner} in one committee that are neither fully spent nor reclaimed. */
    public void getLocks(int committeeId, PublicKey owner, Consumer<CallResult<List<LockStatus>>> callback) {
        collectLocks(new OwnerLocksRequest(committeeId, owner, null), new LinkedHashMap<>(), callback);
    }

    public void readTransfers(int partition, TransferQuery query, Consumer<CallResult<TransferPage>> callback) {
        caller.call(partition, LedgerMethods.READ_TRANSFERS, query, callback);
    }

    /** See {@link LedgerMethods#GET_REGISTERED_TRANSFER}. */
    public void getRegisteredTransfer(RegisteredTransferQuery query, Consumer<CallResult<Spend>> callback) {
        caller.call(routing.getAccountPartition(query.owner()), LedgerMethods.GET_REGISTERED_TRANSFER, query, callback);
    }

    /** See {@link LedgerMethods#WATCH_FUNDS}. The caller verifies the proofs. */
    public void watchFunds(FundsQuery query, Consumer<CallResult<Funds>> callback) {
        caller.poll(
                routing.getLockPartition(query.committeeId(), query.owner()),
                LedgerMethods.WATCH_FUNDS,
                query,
                Duration.ofMillis(query.waitMillis()),
                callback);
    }

    /** See {@link LedgerMethods#PROVE_LOCKS}. Takes any number of locks of one partition. The caller verifies the proofs. */
    public void proveLocks(
            int partition, List<Hash> lockIds, Consumer<CallResult<List<Optional<ProvenLock>>>> callback) {
        new PartitionedCall<Hash, Optional<ProvenLock>>(
                        lockIds,
                        _ -> 1,
                        LedgerMethods.MAX_LOCK_REFERENCES,
                        (_, chunk, onAnswered) -> caller.call(partition, LedgerMethods.PROVE_LOCKS, chunk, onAnswered),
                        callback)
                .start(environment, _ -> partition);
    }

    /** Fails with {@code NOT_FOUND} until the batch is confirmed. */
    public void getLockIds(int partition, long height, int pageIndex, Consumer<CallResult<LockIdPage>> callback) {
        caller.call(partition, LedgerMethods.GET_LOCK_IDS, new PageRequest(height, pageIndex), callback);
    }

    public void getSpendStatus(Spend spend, Consumer<CallResult<SpendStatus>> callback) {
        getSpendStatuses(List.of(spend), result -> callback.accept(result.map(List::getFirst)));
    }

    public void getSpendStatuses(List<Spend> spends, Consumer<CallResult<List<SpendStatus>>> callback) {
        spendQueries.getSpendStatuses(spends, callback);
    }

    /** See {@link LedgerMethods#GET_SPENT_RANGES}. */
    public void getSpentRanges(List<LockReference> locks, Consumer<CallResult<List<IntervalSet>>> callback) {
        queryLocks(LedgerMethods.GET_SPENT_RANGES, locks, callback);
    }

    /** See {@link LedgerMethods#GET_CLOSED_LOCK_NUMBERS}. */
    public void getClosedLockNumbers(List<LockReference> locks, Consumer<CallResult<List<List<Long>>>> callback) {
        queryLocks(LedgerMethods.GET_CLOSED_LOCK_NUMBERS, locks, callback);
    }

    private <R> void queryLocks(
            Method<List<LockReference>, List<R>> method,
            List<LockReference> locks,
            Consumer<CallResult<List<R>>> callback) {
        new PartitionedCall<LockReference, R>(
                        locks,
                        _ -> 1,
                        LedgerMethods.MAX_LOCK_REFERENCES,
                        (partition, chunk, onAnswered) -> caller.call(partition, method, chunk, onAnswered),
                        callback)
                .start(environment, routing::getLockPartition);
    }

    /** Returns, for each spend, up to four settled certificates that conflict with it. */
    public void findConflicts(List<Spend> spends, Consumer<CallResult<List<List<Certificate>>>> callback) {
        spendQueries.findConflicts(spends, callback);
    }

    /** Fails with {@code NOT_FOUND} unless {@code key} is an acquirer's identity key or one of its reversal keys. */
    public void getAcquirer(PublicKey key, Consumer<CallResult<AcquirerStatus>> callback) {
        getAcquirer(LedgerRouting.COORDINATOR_PARTITION, key, callback);
    }

    /** A {@code partition} other than 0 learns of a change at the end of its batch. */
    public void getAcquirer(int partition, PublicKey key, Consumer<CallResult<AcquirerStatus>> callback) {
        caller.call(partition, LedgerMethods.GET_ACQUIRER, key, callback);
    }

    public void getEarlyReversals(
            int partition, PageRequest request, Consumer<CallResult<EarlyReversalPage>> callback) {
        caller.call(partition, LedgerMethods.GET_EARLY_REVERSALS, request, callback);
    }

    public void getRegistry(Consumer<CallResult<Registry>> callback) {
        getRegistry(LedgerRouting.COORDINATOR_PARTITION, callback);
    }

    /** Asks one partition, whose copy of the registry is complete up to the last batch. */
    public void getRegistry(int partition, Consumer<CallResult<Registry>> callback) {
        getRegistryDetails(partition, result -> callback.accept(result.map(RegistryDetails::registry)));
    }

    public void getRegistryDetails(int partition, Consumer<CallResult<RegistryDetails>> callback) {
        caller.call(partition, LedgerMethods.GET_REGISTRY_DETAILS, Empty.INSTANCE, callback);
    }

    /** The list is empty before rules version 5, when the ledger may lack the method. */
    public void getOperatorIdentities(Consumer<CallResult<List<OperatorIdentity>>> callback) {
        int partition = LedgerRouting.COORDINATOR_PARTITION;
        getPolicy(partition, CallResult.forwardFailure(callback, policy -> {
            if (policy.rulesVersion() < Operation.OperatorKeyChange.RULES_VERSION) {
                callback.accept(new CallResult.Success<>(List.of()));
            } else {
                caller.call(partition, RevocationMethods.GET_OPERATOR_IDENTITIES, Empty.INSTANCE, callback);
            }
        }));
    }

    public void getBond(PublicKey operator, Consumer<CallResult<BondStatus>> callback) {
        caller.call(LedgerRouting.COORDINATOR_PARTITION, LedgerMethods.GET_BOND, operator, callback);
    }

    /**
     * Returns a partition's evidence from {@code firstIndex} on, or an empty list if none appears within a few seconds.
     * The caller verifies it, and adds the list's size to the index.
     */
    public void pollEvidence(int partition, long firstIndex, Consumer<CallResult<List<Evidence>>> callback) {
        caller.call(partition, LedgerMethods.POLL_EVIDENCE, firstIndex, callback);
    }

    public void getPolicy(Consumer<CallResult<NetworkPolicy>> callback) {
        getPolicy(LedgerRouting.COORDINATOR_PARTITION, callback);
    }

    /** Asks one partition, whose copy of the policy is complete up to the last batch. */
    public void getPolicy(int partition, Consumer<CallResult<NetworkPolicy>> callback) {
        caller.call(partition, LedgerMethods.GET_POLICY, Empty.INSTANCE, callback);
    }

    /** A ledger of release 0.4.0 lacks the method, and has no limit. */
    public void getLockLimit(int partition, Consumer<CallResult<LockLimit>> callback) {
        caller.callIfSupported(partition, LockLimit.GET_LOCK_LIMIT, Empty.INSTANCE, LockLimit.NONE, callback);
    }

    public void getBondDetails(PublicKey operator, Consumer<CallResult<BondDetails>> callback) {
        caller.call(LedgerRouting.COORDINATOR_PARTITION, LedgerMethods.GET_BOND_DETAILS, operator, callback);
    }

    public void getAccountDetails(PublicKey account, Consumer<CallResult<AccountDetails>> callback) {
        caller.call(routing.getAccountPartition(account), LedgerMethods.GET_ACCOUNT_DETAILS, account, callback);
    }

    public void getSpendDetails(Spend spend, Consumer<CallResult<SpendDetails>> callback) {
        getSpendDetails(List.of(spend), result -> callback.accept(result.map(List::getFirst)));
    }

    public void getSpendDetails(List<Spend> spends, Consumer<CallResult<List<SpendDetails>>> callback) {
        spendQueries.getSpendDetails(spends, callback);
    }

    public void getSpendVerdicts(List<SignedSpend> spends, Consumer<CallResult<List<SpendVerdict>>> callback) {
        spendQueries.getSpendVerdicts(spends, callback);
    }

    /** See {@link DeferredMethods#FIND_DOUBLE_SPENDS}. */
    public void findDoubleSpends(SignedSpend signed, Consumer<CallResult<CertificateBundle>> callback) {
        caller.call(routing.getSpendPartition(signed.spend()), DeferredMethods.FIND_DOUBLE_SPENDS, signed, callback);
    }

    /** See {@link LedgerMethods#GET_COIN_USE}. */
    public void getCoinUse(SignedSpend signed, Consumer<CallResult<CoinUse>> callback) {
        caller.call(routing.getSpendPartition(signed.spend()), LedgerMethods.GET_COIN_USE, signed, callback);
    }

    /** Returns each spend's status, with a verified proof if it is reversed. */
    public void proveReversals(List<Spend> spends, Consumer<CallResult<List<ReversalStatus>>> callback) {
        spendQueries.proveReversals(spends, callback);
    }

    /** See {@link ReturnMethods#TAKE_VOIDED_SPENDS}. It makes one attempt, because the query holds the caller's present capacity. */
    public void takeVoidedSpends(
            int partition, VoidedSpendQuery query, Consumer<CallResult<VoidedSpendPage>> callback) {
        caller.callOnce(partition, ReturnMethods.TAKE_VOIDED_SPENDS, query, VOIDED_SPENDS_TIMEOUT, callback);
    }

    /** Returns the sums over the claims of {@code payee} in all partitions that track them. */
    public void getClaimTotals(PublicKey payee, Consumer<CallResult<ClaimTotals>> callback) {
        getMerchantQueries()
                .callAllPartitions(
                        LedgerMethods.GET_CLAIM_TOTALS,
                        _ -> payee,
                        result -> callback.accept(
                                result.map(totals -> totals.stream().reduce(ClaimTotals.ZERO, ClaimTotals::add))));
    }

    /** Makes one short attempt, because a wallet may need {@code partition} for nothing else. */
    public void getOwedAmount(int partition, PublicKey owner, Consumer<CallResult<Long>> callback) {
        caller.callOnce(partition, LedgerMethods.GET_OWED_AMOUNT, owner, OPTIONAL_QUERY_TIMEOUT, callback);
    }

    public BankQueries getBankQueries() {
        return new BankQueries(routing, caller);
    }

    /** See {@link OwnerMethods#GET_OWNER_STATUS}. */
    public void getOwnerStatus(int partition, PublicKey owner, Consumer<CallResult<OwnerStatus>> callback) {
        caller.call(partition, OwnerMethods.GET_OWNER_STATUS, owner, callback);
    }

    /** See {@link OwnerMethods#GET_CURRENT_OWNER_STATUS}, which needs rules version 6. */
    public void getCurrentOwnerStatus(int partition, PublicKey owner, Consumer<CallResult<OwnerStatus>> callback) {
        caller.call(partition, OwnerMethods.GET_CURRENT_OWNER_STATUS, owner, callback);
    }

    /** Asks the partition of the account. A ledger of version 0.4.0 lacks the method, and restricts nobody. */
    public void getRestriction(PublicKey owner, Consumer<CallResult<OwnerRestriction>> callback) {
        caller.callIfSupported(
                routing.getAccountPartition(owner),
                OwnerMethods.GET_OWNER_STATUS,
                owner,
                new OwnerStatus(owner, OwnerRestriction.NONE, /* isKnown= */ false, null, null, 0, 0),
                result -> callback.accept(result.map(OwnerStatus::restriction)));
    }

    /** Asks the partition of the account. A ledger of version 0.5.0 lacks the method, and has no such restriction. */
    public void getLockRestriction(PublicKey owner, Consumer<CallResult<Optional<LockRestriction>>> callback) {
        caller.callIfSupported(
                routing.getAccountPartition(owner),
                OwnerMethods.GET_LOCK_RESTRICTIONS,
                List.of(owner),
                List.of(),
                result -> callback.accept(result.map(LedgerClient::unwrapRestriction)));
    }

    /**
     * Asks partition 0, which alone knows the orders of the open batch, unless {@link #getLockRestriction} does. It makes one short
     * attempt, and the result is empty if that fails.
     */
    public void tryGetNewestLockRestriction(PublicKey owner, Consumer<Optional<LockRestriction>> callback) {
        int coordinator = LedgerRouting.COORDINATOR_PARTITION;
        if (routing.getAccountPartition(owner) == coordinator) {
            callback.accept(Optional.empty());
            return;
        }
        tryGetLockRestrictions(
                coordinator,
                List.of(owner),
                OPTIONAL_QUERY_TIMEOUT,
                result -> callback.accept(
                        result
                                        instanceof
                                        CallResult.Success<List<LockRestriction.Signed>>(
                                                List<LockRestriction.Signed> found)
                                ? unwrapRestriction(found)
                                : Optional.empty()));
    }

    private static Optional<LockRestriction> unwrapRestriction(List<LockRestriction.Signed> found) {
        return found.stream().map(LockRestriction.Signed::restriction).findFirst();
    }

    /** See {@link OwnerMethods#GET_LOCK_RESTRICTIONS}. It makes one attempt. */
    public void tryGetLockRestrictions(
            int partition,
            List<PublicKey> owners,
            Duration timeout,
            Consumer<CallResult<List<LockRestriction.Signed>>> callback) {
        caller.callOnce(partition, OwnerMethods.GET_LOCK_RESTRICTIONS, owners, timeout, callback);
    }

    /** See {@link OwnerMethods#TAKE_RECALLS}. It makes one attempt. */
    public void takeRecalls(int partition, List<Hash> heldLockIds, Consumer<CallResult<List<LockRecall>>> callback) {
        caller.callOnce(
                partition,
                OwnerMethods.TAKE_RECALLS,
                heldLockIds,
                LedgerMethods.MAX_POLL_DURATION.plusSeconds(1),
                callback);
    }

    public MerchantQueries getMerchantQueries() {
        return merchantQueries;
    }

    public void getReversalKeyAccounts(
            int partition, ReversalKeyQuery query, Consumer<CallResult<ReversalKeyPage>> callback) {
        caller.call(partition, LedgerMethods.GET_REVERSAL_KEY_ACCOUNTS, query, callback);
    }

    /** The ledger restarts the listing if the lock that a page should start with has closed, so locks may repeat. */
    private void collectLocks(
            OwnerLocksRequest request,
            Map<Lock, LockStatus> collected,
            Consumer<CallResult<List<LockStatus>>> callback) {
        caller.call(
                routing.getLockPartition(request.committeeId(), request.owner()),
                LedgerMethods.GET_OWNER_LOCKS,
                request,
                result -> {
                    if (result instanceof CallResult.Success<OwnerLocksPage>(OwnerLocksPage page)) {
                        page.locks().forEach(status -> collected.put(status.lock(), status));
                        if (page.nextLockId() != null) {
                            collectLocks(
                                    new OwnerLocksRequest(request.committeeId(), request.owner(), page.nextLockId()),
                                    collected,
                                    callback);
                            return;
                        }
                    }
                    callback.accept(result.map(_ -> List.copyOf(collected.values())));
                });
    }

    private void submit(
            int partition, Method<byte[], Receipt> method, byte[] submission, Consumer<CallResult<Receipt>> callback) {
        caller.call(
                partition,
                method,
                submission,
                result -> callback.accept(
                        PrimaryCaller.requireValid(result, receipt -> receipt.verify(parameters, submission))));
    }
}
