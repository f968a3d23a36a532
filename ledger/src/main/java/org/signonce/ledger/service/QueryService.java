package org.signonce.ledger.service;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.batch.BatchArchive;
import org.signonce.ledger.state.query.PartitionView;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.api.ledger.AcquirerFeedMethods;
import org.signonce.protocol.api.ledger.BankMethods;
import org.signonce.protocol.api.ledger.CoinUse;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockIdPage;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.MovementPage;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.OwnerLocksPage;
import org.signonce.protocol.api.ledger.OwnerLocksRequest;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.api.ledger.PageRequest;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.RegistryDetails;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SignedStatuses;
import org.signonce.protocol.api.ledger.SpendVerdict;
import org.signonce.protocol.api.ledger.TimeReply;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Responder;

/** Serves the methods that read state. */
public final class QueryService {
    /** Bounds the responses of about 1 MB that are being assembled from the log. */
    private static final int MAX_LOG_READS = 32;

    /** Computes an answer from the current state and passes it to {@code reply}, now or later. */
    @FunctionalInterface
    private interface AsyncQuery<Q, R> {
        void run(Q request, Consumer<CallResult<R>> reply);
    }

    private final Environment environment;
    private final Partition partition;
    private final SubmissionQueue submissions;
    private final NetworkId networkId;
    private final QueryScheduler scheduler;
    private final HistoryLoader loader;
    private final LogReader logReader;
    /** Separate, so that long account statements cannot delay exports. */
    private final LogReader movementReader;

    private final PaymentQueries payments;

    private final MigrationPacer migrationPacer = new MigrationPacer();
    private final LongPolls statusPolls;
    private final LongPolls evidencePolls;

    /** Separate, so that the proofs for returns do not wait behind queries that read more history. */
    private final QueryScheduler proofScheduler;

    private final HistoryLoader proofLoader;
    private final ProofSigner signer;

    public QueryService(Environment environment, Partition partition, SubmissionQueue submissions) {
        this.environment = environment;
        this.partition = partition;
        this.submissions = submissions;
        networkId = partition.getParameters().networkId();
        scheduler = partition.createQueryScheduler();
        loader = partition.createLoader(scheduler);
        logReader = new LogReader(partition.createLoader(scheduler));
        movementReader = new LogReader(partition.createLoader(scheduler));
        payments = new PaymentQueries(environment, partition, scheduler);
        statusPolls = new LongPolls(
                environment, () -> partition.getView().getArchive().getSealedHeight());
        evidencePolls = new LongPolls(
                environment, () -> partition.getView().getEvidenceFeed().getSize() - 1L);

        proofScheduler = partition.createQueryScheduler();
        proofLoader = partition.createLoader(proofScheduler);
        signer = new ProofSigner(environment);
    }

    /** Requires that the partition has recovered. */
    public void startIndexing() {
        payments.startIndexing();
    }

    public void register() {
        new FundsWatches(environment, partition, scheduler, loader).register();
        partition.addChangeListener(_ -> {
            statusPolls.wakeSatisfied();
            evidencePolls.wakeSatisfied();
        });
        // Receivers need the time to keep accepting, so it bypasses the query limits.
        environment.getNetwork().register(LedgerMethods.GET_TIME, (_, nonce, responder) -> sendTime(nonce, responder));
        serve(LedgerMethods.GET_ACCOUNT, account -> queryAccount(account, PartitionView::getAccount));
        serve(LedgerMethods.GET_ACCOUNT_DETAILS, account -> queryAccount(account, PartitionView::getAccountDetails));
        serve(
                LedgerMethods.GET_OWED_AMOUNT,
                owner -> new CallResult.Success<>(partition.getView().getOwedAmount(owner)));
        serve(LedgerMethods.GET_BOND, operator -> queryBond(operator, PartitionView::getBond));
        serve(LedgerMethods.GET_BOND_DETAILS, operator -> queryBond(operator, PartitionView::getBondDetails));
        serve(
                LedgerMethods.GET_POLICY,
                _ -> new CallResult.Success<>(partition.getView().getPolicy()));
        serve(
                LedgerMethods.GET_CLAIM_TOTALS,
                payee -> new CallResult.Success<>(partition.getView().getClaimTotals(payee)));
        serve(
                LedgerMethods.GET_REVERSAL_KEY_ACCOUNTS,
                query -> new CallResult.Success<>(partition.getView().getReversalKeyAccounts(query)));
        serve(
                LedgerMethods.GET_ACQUIRER,
                key -> succeedIfFound(partition.getView().findAcquirer(key), "acquirer with key=" + key));
        serve(
                LedgerMethods.GET_EARLY_REVERSALS,
                request -> new CallResult.Success<>(partition.getState().getEarlyReversals(request)));
        environment.getNetwork().register(OwnerMethods.GET_OWNER_STATUS, this::serveOwnerStatus);
        serveAsync(OwnerMethods.GET_CURRENT_OWNER_STATUS, this::getCurrentOwnerStatus);
        serve(LedgerMethods.GET_BATCH, this::getBatch);
        serve(
                LedgerMethods.GET_LOCK,
                lockId -> succeedIfFound(partition.getView().getLocks().findLock(lockId), "lock_id=" + lockId));
        serveSigned(
                LedgerMethods.PROVE_LOCKS,
                List::size,
                lockIds ->
                        new CallResult.Success<>(partition.getView().getLocks().prepareProofs(lockIds)));
        serveSigned(
                OwnerMethods.GET_LOCK_RESTRICTIONS,
                List::size,
                owners ->
                        new CallResult.Success<>(partition.getView().getLocks().prepareRestrictions(owners)));
        serve(LedgerMethods.GET_LOCK_IDS, this::getLockIds);
        serve(LedgerMethods.GET_OWNER_LOCKS, this::getOwnerLocks);
        serve(LedgerMethods.GET_SPEND_STATUSES, spends -> querySpends(spends, PartitionView::getSpendStatus));
        serve(LedgerMethods.GET_SPEND_DETAILS, spends -> querySpends(spends, PartitionView::getSpendDetails));
        serveAsync(LedgerMethods.GET_COIN_USE, this::getCoinUse);
        serveAsync(LedgerMethods.GET_SPEND_VERDICTS, this::getSpendVerdicts);
        serveSigned(
                LedgerMethods.PROVE_REVERSALS,
                _ -> 1,
                spends -> querySpends(spends, PartitionView::getSpendStatus)
                        .map(statuses -> () -> SignedStatuses.sign(
                                networkId,
                                spends,
                                statuses,
                                partition.getSetup().ledgerKey())));
        new LockLookupService(environment, partition).register();
        serve(
                LedgerMethods.GET_REGISTRY,
                _ -> new CallResult.Success<>(
                        partition.getView().getRegistry().describe().toNarrowFormat()));
        serve(LedgerMethods.GET_REGISTRY_DETAILS, _ -> new CallResult.Success<>(describeRegistry()));
        serve(
                RevocationMethods.GET_OPERATOR_IDENTITIES,
                _ -> new CallResult.Success<>(
                        partition.getView().getRegistry().getIdentities().listIdentities()));
        serveAsync(LedgerMethods.GET_MOVEMENTS, this::getMovements);
        serveAsync(LedgerMethods.FIND_PAYMENTS, payments::findPayments);
        serveAsync(LedgerMethods.FIND_MORE_PAYMENTS, payments::findMorePayments);
        serveAsync(LedgerMethods.FIND_GATEWAY_SPENDS, payments::findGatewaySpends);
        serveAsync(LedgerMethods.READ_PAYMENT_FEED, payments::readFeed);
        var merchantLookup = new MerchantLookup(environment, partition);
        merchantLookup.register();
        var acquirerFeed = new AcquirerFeedQueries(partition, scheduler, merchantLookup);
        serveAsync(AcquirerFeedMethods.READ_ACQUIRER_FEED, acquirerFeed::readFeed);
        serveAsync(AcquirerFeedMethods.GET_MANY_NOTES, acquirerFeed::findNotes);
        serveAsync(LedgerMethods.READ_TRANSFERS, payments::readTransfers);
        serveAsync(
                LedgerMethods.READ_FUNDINGS,
                (query, reply) -> getMovements(
                        query, CallResult.forwardFailure(reply, page -> payments.selectFundings(page, reply))));
        serve(
                LedgerMethods.GET_NOTES,
                query -> new CallResult.Success<>(partition.getState().findNotes(query)));
        serve(LedgerMethods.GET_REGISTERED_TRANSFER, query -> {
            Spend spend = partition.getState().findRegisteredTransfer(query);
            return spend == null
                    ? new CallResult.Failure<>(
                            ErrorCode.NOT_FOUND, "no transfer is registered with paymentId=" + query.paymentId())
                    : new CallResult.Success<>(spend);
        });
        serve(
                LockLimit.GET_LOCK_LIMIT,
                _ -> new CallResult.Success<>(partition.getView().getRegistry().getLockLimit()));
        var supply = new SupplyQueries(partition);
        serve(BankMethods.GET_MINTERS, _ -> supply.getMinters());
        serve(BankMethods.GET_MINT, supply::getMint);
        serve(BankMethods.GET_REDEMPTION, supply::getRedemption);
        serve(BankMethods.READ_SUPPLY_CHANGES, supply::readChanges);
        serveAsync(LedgerMethods.EXPORT_BATCH, this::exportBatch);

        // Thousands of these polls end with one batch, and none reads history, so they bypass the query limits.
        environment.getNetwork().register(LedgerMethods.GET_STATUS, (caller, height, responder) -> {
            if (partition.admit(responder)) {
                statusPolls.await(caller.connectionId(), height, responder, () -> {
                    PartitionStatus status = partition.getView().getStatus(submissions.getBacklogBytes());
                    partition.getLog().awaitCommitted(() -> responder.respond(status));
                });
            }
        });
        serveEvidence();
    }

    private void serveEvidence() {
        AsyncQuery<Long, List<Evidence>> query = (firstIndex, reply) -> loader.query(
                () -> new CallResult.Success<>(
                        partition.getView().getEvidenceFeed().read(firstIndex, LedgerMethods.MAX_QUERY_ITEMS)),
                reply);
        environment.getNetwork().register(LedgerMethods.POLL_EVIDENCE, (caller, firstIndex, responder) -> {
            if (partition.admit(responder)) {
                evidencePolls.await(caller.connectionId(), firstIndex, responder, () -> {
                    if (evidencePolls.isReached(firstIndex)) {
                        scheduleQuery(caller, query, firstIndex, responder);
                    } else {
                        responder.respond(List.of());
                    }
                });
            }
        });
    }

    private void serveOwnerStatus(Caller caller, PublicKey owner, Responder<OwnerStatus> responder) {
        if (partition.admit(responder)) {
            int coordinator = LedgerRouting.COORDINATOR_PARTITION;
            scheduleQuery(
                    caller,
                    (_, reply) -> loader.query(
                            () -> new CallResult.Success<>(partition.getState().getOwnerStatus(owner)), reply),
                    owner,
                    partition.getSetup().partition() == coordinator
                            ? responder
                            : new RecoveryKeyResponder(environment, getRouting().getPrimary(coordinator), responder));
        }
    }

    private void getCurrentOwnerStatus(PublicKey owner, Consumer<CallResult<OwnerStatus>> reply) {
        if (partition.getSetup().partition() == LedgerRouting.COORDINATOR_PARTITION) {
            loader.query(() -> new CallResult.Success<>(partition.getState().getOwnerStatus(owner)), reply);
            return;
        }
        environment
                .getNetwork()
                .call(
                        getRouting().getPrimary(LedgerRouting.COORDINATOR_PARTITION),
                        OwnerMethods.GET_OWNER_STATUS,
                        owner,
                        RecoveryKeyResponder.TIMEOUT,
                        result -> {
                            if (result instanceof CallResult.Success<OwnerStatus>(OwnerStatus current)) {
                                loader.query(
                                        () -> new CallResult.Success<>(
                                                partition.getState().getOwnerShare(current)),
                                        reply);
                            } else {
                                reply.accept(new CallResult.Failure<>(
                                        ErrorCode.UNAVAILABLE,
                                        "ledger partition 0 has not answered for owner=" + owner));
                            }
                        });
    }

    private <Q, R> void serve(Method<Q, R> method, Function<Q, CallResult<R>> query) {
        serveAsync(method, (request, reply) -> loader.query(() -> query.apply(request), reply));
    }

    /** The supplier that {@code query} returns signs the answer on a worker thread. */
    private <Q, R> void serveSigned(
            Method<Q, R> method, ToIntFunction<Q> signatureCounter, Function<Q, CallResult<Supplier<R>>> query) {
        environment.getNetwork().register(method, (caller, request, responder) -> {
            AsyncQuery<Q, R> signedQuery = (_, reply) -> proofLoader.query(
                    () -> query.apply(request),
                    CallResult.forwardFailure(
                            reply,
                            answer -> signer.signAnswer(caller, signatureCounter.applyAsInt(request), answer, reply)));
            if (partition.admit(responder)) {
                proofScheduler.submitQuery(
                        caller, responder, onFinished -> runQuery(signedQuery, request, responder, onFinished));
            }
        });
    }

    private <Q, R> void serveAsync(Method<Q, R> method, AsyncQuery<Q, R> query) {
        environment.getNetwork().register(method, (caller, request, responder) -> {
            if (partition.admit(responder)) {
                scheduleQuery(caller, query, request, responder);
            }
        });
    }

    private <Q, R> void scheduleQuery(Caller caller, AsyncQuery<Q, R> query, Q request, Responder<R> responder) {
        scheduler.submitQuery(caller, responder, onFinished -> runQuery(query, request, responder, onFinished));
    }

    private <Q, R> void runQuery(AsyncQuery<Q, R> query, Q request, Responder<R> responder, Runnable onFinished) {

        query.run(
                request,
                result -> partition.getLog().awaitCommitted(() -> {
                    onFinished.run();
                    result.sendTo(responder);
                }));
    }

    /**
     * No batch is sealed before every partition has closed it, so the closed height is an upper bound. That holds for an
     * uncommitted close too, so the reply need not wait.
     */
    private RegistryDetails describeRegistry() {
        Registry registry = partition.getView().getRegistry().describe();
        // Owners are spread evenly over the partitions.
        long liveLockCount =
                partition.getView().getLiveLockCount() * getRouting().getPartitionCount();
        return new RegistryDetails(
                registry,
                migrationPacer.advanceMigrations(
                        registry.retiredCommitteeIds(), liveLockCount, environment.getMonotonicMillis()));
    }

    private void sendTime(Hash nonce, Responder<TimeReply> responder) {
        if (partition.admitUncommitted(responder)) {
            responder.respond(TimeReply.sign(
                    networkId,
                    nonce,
                    partition.getState().getClosedHeight(),
                    partition.getSetup().ledgerKey()));
        }
    }

    private <R> CallResult<R> queryAccount(PublicKey account, BiFunction<PartitionView, PublicKey, R> query) {
        return answerIfLocal(
                IntStream.of(getRouting().getAccountPartition(account)),
                () -> query.apply(partition.getView(), account));
    }

    private <R> CallResult<R> queryBond(PublicKey operator, BiFunction<PartitionView, PublicKey, R> query) {
        return answerIfLocal(
                IntStream.of(LedgerRouting.COORDINATOR_PARTITION), () -> query.apply(partition.getView(), operator));
    }

    private CallResult<OwnerLocksPage> getOwnerLocks(OwnerLocksRequest request) {
        return answerIfLocal(
                IntStream.of(getRouting().getLockPartition(request.committeeId(), request.owner())),
                () -> partition.getView().getLocks().getOwnerLocks(request));
    }

    private <R> CallResult<List<R>> querySpends(List<Spend> spends, BiFunction<PartitionView, Spend, R> query) {
        partition
                .getView()
                .prefetchLocks(spends.stream()
                        .filter(spend -> partition.getState().getVoidedSpends().findEntry(spend.id()) == null)
                        .map(spend -> spend.inputs().getFirst().lockId()));
        return answerIfLocal(
                spends.stream().mapToInt(getRouting()::getSpendPartition),
                () -> DataNotLoaded.mapEach(spends, spend -> query.apply(partition.getView(), spend)));
    }

    private void getCoinUse(SignedSpend signed, Consumer<CallResult<CoinUse>> reply) {
        getSpendVerdicts(List.of(signed), CallResult.forwardFailure(reply, verdicts -> {
            if (verdicts.getFirst() == SpendVerdict.INVALID_SIGNATURE) {
                reply.accept(new CallResult.Failure<>(
                        ErrorCode.INVALID_ARGUMENT, RefusalCode.INVALID_SIGNATURE.getDescription()));
            } else {
                loader.query(() -> new CallResult.Success<>(partition.getView().getCoinUse(signed.spend())), reply);
            }
        }));
    }

    private void getSpendVerdicts(List<SignedSpend> spends, Consumer<CallResult<List<SpendVerdict>>> reply) {
        environment.offload(
                () -> {
                    @Nullable RefusalCode[] refusals = new RefusalCode[spends.size()];
                    SpendValidator.checkOwnerSignatures(spends, refusals);
                    return refusals;
                },
                refusals -> loader.query(
                        () -> answerIfLocal(
                                spends.stream().map(SignedSpend::spend).mapToInt(getRouting()::getSpendPartition),
                                () -> DataNotLoaded.mapEach(
                                        IntStream.range(0, spends.size())
                                                .boxed()
                                                .toList(),
                                        index -> refusals[index] == null
                                                ? partition
                                                        .getView()
                                                        .getSpendVerdict(spends.get(index)
                                                                .spend())
                                                : SpendVerdict.INVALID_SIGNATURE)),
                        reply));
    }

    private CallResult<SealedBatch> getBatch(long height) {
        BatchArchive archive = partition.getView().getArchive();
        return succeedIfFound(
                height <= archive.getSealedHeight() ? archive.getBatch(height) : null,
                "sealed batch with height=" + height);
    }

    private CallResult<LockIdPage> getLockIds(PageRequest request) {
        BatchArchive archive = partition.getView().getArchive();
        return succeedIfFound(
                request.height() <= archive.getConfirmedHeight()
                        ? archive.getLockIds(request.height(), request.cursor())
                        : null,
                "page=%d of a confirmed batch with height=%d".formatted(request.cursor(), request.height()));
    }

    private void getMovements(MovementQuery query, Consumer<CallResult<MovementPage>> reply) {
        movementReader.readPage(
                () -> partition.getView().getMovements(query),
                (page, commandReader) -> page.expand(networkId, commandReader),
                reply);
    }

    private void exportBatch(PageRequest request, Consumer<CallResult<ExportPage>> reply) {
        BatchArchive archive = partition.getView().getArchive();
        if (request.height() > archive.getSealedHeight()) {
            reply.accept(succeedIfFound(null, "sealed batch with height=" + request.height()));
            return;
        }
        logReader.readPage(
                () -> archive.getBlocks(request.height(), request.cursor()),
                (page, commandReader) -> {
                    ByteWriter entries = new ByteWriter();
                    page.blocks().forEach(block -> block.expand(networkId, commandReader, entries));
                    return new ExportPage(page.nextCursor(), entries.toByteArray());
                },
                reply);
    }

    private <R> CallResult<R> answerIfLocal(IntStream owningPartitions, Supplier<R> answer) {
        int index = partition.getSetup().partition();
        return owningPartitions.allMatch(owningPartition -> owningPartition == index)
                ? new CallResult.Success<>(answer.get())
                : new CallResult.Failure<>(
                        ErrorCode.INVALID_ARGUMENT,
                        "partition=%d does not hold the subject of the query".formatted(index));
    }

    private static <R> CallResult<R> succeedIfFound(@Nullable R value, String subject) {
        return value == null
                ? new CallResult.Failure<>(ErrorCode.NOT_FOUND, "no " + subject)
                : new CallResult.Success<>(value);
    }

    private LedgerRouting getRouting() {
        return partition.getSetup().routing();
    }

    private final class LogReader {
        private final HistoryLoader pageLoader;
        private int logReadCount;

        LogReader(HistoryLoader pageLoader) {
            this.pageLoader = pageLoader;
        }

        /** Finds a page in the history, and runs {@code expander} off the event loop once the page's commands are committed. */
        <P, R> void readPage(
                Supplier<P> finder, BiFunction<P, LongFunction<byte[]>, R> expander, Consumer<CallResult<R>> reply) {
            if (logReadCount >= MAX_LOG_READS) {
                reply.accept(new CallResult.Failure<>(ErrorCode.OVERLOADED, "too many log reads are outstanding"));
                return;
            }
            logReadCount++;
            Consumer<CallResult<R>> finish = result -> {
                logReadCount--;
                reply.accept(result);
            };
            pageLoader.<P>query(() -> new CallResult.Success<>(finder.get()), result -> {
                switch (result) {
                    case CallResult.Success<P>(P page) ->
                        partition
                                .getLog()
                                .awaitCommitted(() -> pageLoader.readLog(
                                        commandReader -> expander.apply(page, commandReader), finish));
                    case CallResult.Failure<P> failure -> finish.accept(failure.cast());
                }
            });
        }
    }
}
