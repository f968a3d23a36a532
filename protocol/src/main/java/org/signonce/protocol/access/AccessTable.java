package org.signonce.protocol.access;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.access.AccessRule.Audience;
import org.signonce.protocol.access.AccessRule.Kind;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.AcquirerFeedMethods;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.api.ledger.BankMethods;
import org.signonce.protocol.api.ledger.ContinuedPaymentQuery;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.NoteQuery;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.api.ledger.OwnerLocksRequest;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.RegisteredTransferQuery;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.SettlementFeedMethods;
import org.signonce.protocol.api.ledger.SettlementFeedQuery;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SpendFeedQuery;
import org.signonce.protocol.api.ledger.TransferQuery;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.rpc.Method;

/** Who may call each method that is not internal to an organization. A node refuses a method without an entry. */
public final class AccessTable {
    private static final Audience<Object> ANYONE = new Audience<>("anyone", (_, _) -> true);

    /** The handler checks the credential of each item, since one batch may hold those of many terminals. */
    private static final Audience<Object> API_KEY = new Audience<>("payee's API key", (_, _) -> true);

    /** The handler answers only for an item whose signatures are valid. */
    private static final Audience<Object> BEARER = new Audience<>("bearer", (_, _) -> true);

    /** The handler checks the organization of the caller. */
    private static final Audience<Object> REPORT_SOURCE = new Audience<>("gateway, ledger", (_, _) -> true);

    private static final Audience<Object> ISSUER = new Audience<>("issuer", (principal, _) -> principal.isIssuer());
    private static final Audience<Object> AUDITOR = new Audience<>("auditor", (principal, _) -> principal.isAuditor());
    private static final Audience<Object> MINTER =
            new Audience<>("minting key", (principal, _) -> principal.isMinter());
    private static final Audience<Object> ACQUIRER =
            new Audience<>("acquirer", (principal, _) -> principal.isAcquirer());
    private static final Audience<Object> WATCHTOWER =
            new Audience<>("watchtower", (principal, _) -> principal.isWatchtower());

    /** {@link #filterLock} hides the locks of other owners. */
    private static final Audience<Object> LOCK_OWNER =
            new Audience<>("owner", (principal, _) -> principal.hasKeyProof());

    /** {@link #filterOwnerStatus} hides the status from other keys. */
    private static final Audience<Object> OWNER_AUTHORITY = new Audience<>(
            "owner, its acquirer, its recovery key, compliance key", (principal, _) -> principal.hasKeyProof());

    private static final Audience<Object> FOLLOWING_OPERATOR = new Audience<>(
            "operator of a committee with 2k-n below 3",
            (principal, _) -> principal.listCommittees().stream().anyMatch(SpendFeedMethods::isFollowed));
    private static final Audience<SpendFeedQuery> NAMED_OPERATOR = new Audience<>(
            "its operator", (principal, query) -> query.operator().equals(principal.findOperatorKey()));
    private static final Audience<SettlementFeedQuery> SETTLING_OPERATOR = new Audience<>(
            "its operator", (principal, query) -> query.operator().equals(principal.findOperatorKey()));
    private static final Audience<OperatorAnnouncement> ADMINISTRATOR = new Audience<>(
            "its administrator",
            (principal, announcement) -> principal.isAdministratorOf(announcement.getOrganization()));
    private static final Audience<PaymentQuery> NAMED_PAYEE = new Audience<>(
            "owner, its acquirer",
            (principal, query) -> query.payee() != null
                    && (principal.holdsKey(query.payee()) || principal.isAcquirerOf(query.payee())));
    private static final Audience<VoidedSpendQuery> REVERSAL_KEY_HOLDER =
            new Audience<>("its acquirer", (principal, query) -> principal.holdsKey(query.reversalKey()));
    private static final Audience<AcquirerFeedQuery> FEED_ACQUIRER = new Audience<>(
            "its acquirer", (principal, query) -> principal.holdsKey(query.reversalKey()) && principal.isAcquirer());
    private static final Audience<List<NoteQuery>> NOTES_ACQUIRER = new Audience<>(
            "its acquirer",
            (principal, queries) -> queries.stream().allMatch(query -> principal.isAcquirerOf(query.account())));
    private static final Audience<List<LockReference>> LOCK_OPERATOR =
            new Audience<>("its operator", AccessTable::servesLocks);
    private static final Audience<List<PublicKey>> LISTED_OWNER =
            new Audience<>("owner", (principal, owners) -> owners.stream().allMatch(principal::holdsKey));
    private static final Audience<List<Spend>> SPEND_PARTY = new Audience<>(
            "owner, payee",
            (principal, spends) -> spends.stream()
                    .allMatch(spend -> principal.holdsKey(spend.owner())
                            || principal.holdsKey(spend.payee().key())));

    private static final Map<Integer, AccessRule<?, ?>> RULES_BY_METHOD_ID = Stream.<AccessRule<?, ?>>of(
                    define(AccessMethods.GET_CHALLENGE, Kind.OPEN, ANYONE),
                    define(AccessMethods.RUN_SIGNED_QUERY, Kind.OPEN, ANYONE),
                    define(AccessMethods.GET_ANNOUNCEMENTS, Kind.OPEN, ANYONE),
                    define(AccessMethods.GET_ENDORSED_ANNOUNCEMENTS, Kind.OPEN, ANYONE),
                    // The handler stores only the report of a caller with the operator's certificate.
                    define(AccessMethods.EXCHANGE_GROWTH, Kind.OPEN, ANYONE),
                    new AccessRule<>(
                            AccessMethods.PUT_ANNOUNCEMENT, Kind.PRIVILEGED, List.of(ADMINISTRATOR, ISSUER), null),
                    // The enclosed call counts against the limit of the caller's address.
                    define(AccessMethods.RUN_ATTESTED_CALL, Kind.TERMINAL, ANYONE),
                    define(GuarantorMethods.VOTE, Kind.OPEN, BEARER),
                    define(GuarantorMethods.GET_ROUTING_TABLE, Kind.OPEN, ANYONE),
                    define(GuarantorMethods.GET_FEATURE_LEVEL, Kind.OPEN, ANYONE),
                    restrictToOwner(GuarantorMethods.GET_OFFSETS, request -> request.lockIds().stream()),
                    restrictToOwner(
                            GuarantorMethods.GET_RECORDS,
                            query -> query.ranges().stream().map(Input::lockId)),
                    define(GuarantorMethods.MARK_REVERSED, Kind.OPEN, BEARER),
                    define(GuarantorMethods.REQUEST_STATEMENTS, Kind.OPEN, BEARER),
                    define(LedgerMethods.SUBMIT_CERTIFICATES, Kind.OPEN, BEARER),
                    define(LedgerMethods.SUBMIT_OPERATIONS, Kind.OPEN, BEARER),
                    define(LedgerMethods.SUBMIT_EVIDENCE, Kind.OPEN, BEARER),
                    define(LedgerMethods.SUBMIT_RELEASES, Kind.OPEN, BEARER),
                    define(LedgerMethods.SUBMIT_CAPTURES, Kind.OPEN, BEARER),
                    define(EndorsementMethods.SUBMIT_CERTIFICATES, Kind.OPEN, BEARER),
                    define(EndorsementMethods.APPROVE_MERCHANT, Kind.OPEN, BEARER),
                    define(LedgerMethods.GET_TIME, Kind.OPEN, ANYONE),
                    define(LedgerMethods.GET_STATUS, Kind.OPEN, ANYONE),
                    define(LedgerMethods.GET_BATCH, Kind.OPEN, ANYONE),
                    restrict(LedgerMethods.EXPORT_BATCH, List.of(FOLLOWING_OPERATOR, AUDITOR)),
                    restrictToAccount(LedgerMethods.GET_ACCOUNT, account -> account),
                    new AccessRule<>(
                            LedgerMethods.GET_LOCK,
                            Kind.PRIVATE,
                            List.of(LOCK_OWNER, ACQUIRER, AUDITOR),
                            AccessTable::filterLock),
                    restrictToHolder(LedgerMethods.GET_OWNER_LOCKS, OwnerLocksRequest::owner),
                    restrictToHolder(LedgerMethods.WATCH_FUNDS, FundsQuery::owner),
                    restrictToHolder(LedgerMethods.READ_TRANSFERS, TransferQuery::owner),
                    restrictToHolder(LedgerMethods.GET_REGISTERED_TRANSFER, RegisteredTransferQuery::owner),
                    restrict(BankMethods.GET_MINTERS, List.of(MINTER, AUDITOR)),
                    restrict(BankMethods.GET_MINT, List.of(MINTER, AUDITOR)),
                    restrict(BankMethods.READ_SUPPLY_CHANGES, List.of(MINTER, AUDITOR)),
                    restrict(
                            BankMethods.GET_REDEMPTION,
                            List.of(
                                    createHolderAudience(RedemptionQuery::account),
                                    createAcquirerAudience(RedemptionQuery::account),
                                    MINTER,
                                    AUDITOR)),
                    restrictToHolder(LedgerMethods.READ_FUNDINGS, MovementQuery::account),
                    restrictToHolder(LedgerMethods.GET_OWED_AMOUNT, owner -> owner),
                    new AccessRule<>(
                            LedgerMethods.PROVE_LOCKS,
                            Kind.PRIVATE,
                            List.of(LOCK_OWNER, ACQUIRER, AUDITOR),
                            AccessTable::filterProofs),
                    define(LedgerMethods.GET_LOCK_IDS, Kind.PRIVATE, AUDITOR),
                    restrict(LedgerMethods.GET_SPEND_STATUSES, List.of(SPEND_PARTY, ACQUIRER, AUDITOR)),
                    restrict(LedgerMethods.FIND_CONFLICTS, List.of(WATCHTOWER, AUDITOR)),
                    restrict(OverlapMethods.FIND_OVERLAPS, List.of(WATCHTOWER, AUDITOR)),
                    define(LedgerMethods.GET_REGISTRY, Kind.OPEN, ANYONE),
                    define(LedgerMethods.GET_REGISTRY_DETAILS, Kind.OPEN, ANYONE),
                    define(RevocationMethods.GET_REVOKED_KEYS, Kind.OPEN, ANYONE),
                    define(RevocationMethods.GET_OPERATOR_IDENTITIES, Kind.OPEN, ANYONE),
                    define(LedgerMethods.GET_BOND, Kind.OPEN, ANYONE),
                    define(LedgerMethods.POLL_EVIDENCE, Kind.OPEN, ANYONE),
                    restrict(LedgerMethods.GET_SPENT_RANGES, List.of(LOCK_OPERATOR, AUDITOR)),
                    define(LedgerMethods.GET_POLICY, Kind.OPEN, ANYONE),
                    define(LockLimit.GET_LOCK_LIMIT, Kind.OPEN, ANYONE),
                    define(LedgerMethods.GET_BOND_DETAILS, Kind.OPEN, ANYONE),
                    restrictToAccount(LedgerMethods.GET_ACCOUNT_DETAILS, account -> account),
                    restrict(LedgerMethods.GET_SPEND_DETAILS, List.of(SPEND_PARTY, ACQUIRER, AUDITOR)),
                    restrict(LedgerMethods.GET_COIN_USE, List.of(ACQUIRER, AUDITOR)),
                    restrict(LedgerMethods.GET_SPEND_VERDICTS, List.of(ACQUIRER, AUDITOR)),
                    restrictToAccount(LedgerMethods.GET_MOVEMENTS, MovementQuery::account),
                    restrict(LedgerMethods.FIND_PAYMENTS, List.of(NAMED_PAYEE, AUDITOR)),
                    restrict(LedgerMethods.FIND_GATEWAY_SPENDS, List.of(NAMED_PAYEE, AUDITOR)),
                    restrict(
                            LedgerMethods.FIND_MORE_PAYMENTS,
                            List.of(
                                    new Audience<ContinuedPaymentQuery>(
                                            NAMED_PAYEE.name(),
                                            (principal, continued) ->
                                                    NAMED_PAYEE.predicate().test(principal, continued.query())),
                                    AUDITOR)),
                    restrictToAccount(LedgerMethods.READ_PAYMENT_FEED, PaymentFeedQuery::payee),
                    restrictToAccount(LedgerMethods.GET_NOTES, NoteQuery::account),
                    restrict(AcquirerFeedMethods.READ_ACQUIRER_FEED, List.of(FEED_ACQUIRER, AUDITOR)),
                    restrict(AcquirerFeedMethods.GET_MANY_NOTES, List.of(NOTES_ACQUIRER, AUDITOR)),
                    restrictToAccount(LedgerMethods.GET_CLAIM_TOTALS, account -> account),
                    restrict(LedgerMethods.PROVE_REVERSALS, List.of(SPEND_PARTY, ACQUIRER, AUDITOR)),
                    restrictToHolder(LedgerMethods.GET_REVERSAL_KEY_ACCOUNTS, ReversalKeyQuery::reversalKey),
                    define(ReturnMethods.TAKE_VOIDED_SPENDS, Kind.PRIVILEGED, REVERSAL_KEY_HOLDER),
                    define(LedgerMethods.GET_ACQUIRER, Kind.OPEN, ANYONE),
                    restrict(OwnerMethods.READ_RESTRICTIONS, List.of(SETTLING_OPERATOR, AUDITOR)),
                    restrict(OwnerMethods.GET_LOCK_RESTRICTIONS, List.of(LISTED_OWNER, ACQUIRER, AUDITOR)),
                    define(OwnerMethods.TAKE_RECALLS, Kind.PRIVILEGED, ACQUIRER),
                    new AccessRule<>(
                            OwnerMethods.GET_OWNER_STATUS,
                            Kind.PRIVATE,
                            List.of(OWNER_AUTHORITY, AUDITOR),
                            AccessTable::filterOwnerStatus),
                    new AccessRule<>(
                            OwnerMethods.GET_CURRENT_OWNER_STATUS,
                            Kind.PRIVATE,
                            List.of(OWNER_AUTHORITY, AUDITOR),
                            AccessTable::filterOwnerStatus),
                    restrict(LedgerMethods.GET_EARLY_REVERSALS, List.of(ACQUIRER, AUDITOR)),
                    restrict(LedgerMethods.GET_CLOSED_LOCK_NUMBERS, List.of(LOCK_OPERATOR, AUDITOR)),
                    restrict(SpendFeedMethods.READ_SPEND_FEED, List.of(NAMED_OPERATOR, AUDITOR)),
                    restrict(SettlementFeedMethods.READ_SETTLEMENT_FEED, List.of(SETTLING_OPERATOR, AUDITOR)),
                    define(AccessMethods.GET_ACCESS_POLICY, Kind.OPEN, ANYONE),
                    define(AccessMethods.SET_ACCESS_POLICY, Kind.PRIVILEGED, ISSUER),
                    define(RelayMethods.SUBMIT_CERTIFICATES, Kind.PRIVILEGED, ACQUIRER),
                    define(RelayMethods.SUBMIT_ENDORSED_CERTIFICATES, Kind.PRIVILEGED, ACQUIRER),
                    define(RelayMethods.PUT_REVOKED_KEYS, Kind.PRIVILEGED, AUDITOR),
                    define(RelayMethods.GET_REVOKED_KEYS, Kind.PRIVILEGED, ACQUIRER),
                    define(RelayMethods.GET_TIME, Kind.PRIVILEGED, ACQUIRER),
                    define(GatewayMethods.SUBMIT_PAYMENTS, Kind.TERMINAL, API_KEY),
                    define(GatewayMethods.GET_PENDING_REASONS, Kind.TERMINAL, BEARER),
                    define(GatewayMethods.GET_TIME_BOUND, Kind.TERMINAL, ANYONE),
                    define(GatewayMethods.REVERSE_PAYMENTS, Kind.TERMINAL, API_KEY),
                    define(GatewayMethods.REFUND_PAYMENTS, Kind.TERMINAL, API_KEY),
                    define(GatewayMethods.CAPTURE_HOLDS, Kind.TERMINAL, API_KEY),
                    define(GatewayMethods.FIND_PAYMENT, Kind.TERMINAL, API_KEY),
                    define(GatewayMethods.RECORD_ACCEPTANCE, Kind.TERMINAL, API_KEY),
                    define(GatewayMethods.GET_COIN_USE, Kind.TERMINAL, API_KEY),
                    define(DeferredMethods.GET_OFFLINE_POLICY, Kind.TERMINAL, API_KEY),
                    define(DeferredMethods.COLLECT_DEFERRED_TAPS, Kind.TERMINAL, API_KEY),
                    restrict(DeferredMethods.FIND_DOUBLE_SPENDS, List.of(ACQUIRER, AUDITOR)),
                    define(GatewayMethods.FIND_ACCEPTANCE, Kind.TERMINAL, API_KEY),
                    define(GatewayMethods.GET_PAYMENT_STATUS, Kind.TERMINAL, API_KEY),
                    define(GatewayMethods.COMPLETE_SPENDS, Kind.OPEN, BEARER),
                    define(GatewayMethods.RELEASE_COINS, Kind.OPEN, BEARER),
                    define(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE, Kind.TERMINAL, API_KEY),
                    define(GatewayMethods.SUBMIT_PAYMENTS_WITH_WEIGHTS, Kind.TERMINAL, API_KEY),
                    define(WatchtowerMethods.GET_FEATURE_LEVEL, Kind.OPEN, ANYONE),
                    define(WatchtowerMethods.REPORT_VOTES, Kind.OPEN, BEARER),
                    define(WatchtowerMethods.REPORT_STATEMENTS, Kind.OPEN, REPORT_SOURCE),
                    define(WatchtowerMethods.READ_FEED, Kind.OPEN, ANYONE),
                    define(WatchtowerMethods.SUBMIT_EVIDENCE, Kind.OPEN, BEARER))
            .collect(Collectors.toUnmodifiableMap(rule -> rule.method().id(), rule -> rule));

    private AccessTable() {}

    public static List<Method<?, ?>> listMethods() {
        return RULES_BY_METHOD_ID.values().stream()
                .<Method<?, ?>>map(AccessRule::method)
                .toList();
    }

    @SuppressWarnings("unchecked") // The ID of a method determines its types.
    public static <Q, R> @Nullable AccessRule<Q, R> findRule(Method<Q, R> method) {
        return (AccessRule<Q, R>) RULES_BY_METHOD_ID.get(method.id());
    }

    private static <Q, R> AccessRule<Q, R> define(Method<Q, R> method, Kind kind, Audience<? super Q> audience) {
        return new AccessRule<>(method, kind, List.of(audience), null);
    }

    private static <Q, R> AccessRule<Q, R> restrict(Method<Q, R> method, List<Audience<? super Q>> audiences) {
        return new AccessRule<>(method, Kind.PRIVATE, audiences, null);
    }

    private static <Q, R> AccessRule<Q, R> restrictToOwner(Method<Q, R> method, Function<Q, Stream<Hash>> lockIds) {
        return define(
                method,
                Kind.PRIVATE,
                new Audience<Q>(
                        "owner", (principal, request) -> lockIds.apply(request).allMatch(principal::ownsLock)));
    }

    private static <Q, R> AccessRule<Q, R> restrictToHolder(Method<Q, R> method, Function<Q, PublicKey> key) {
        return restrict(method, List.of(createHolderAudience(key), AUDITOR));
    }

    private static <Q, R> AccessRule<Q, R> restrictToAccount(Method<Q, R> method, Function<Q, PublicKey> account) {
        return restrict(method, List.of(createHolderAudience(account), createAcquirerAudience(account), AUDITOR));
    }

    private static <Q> Audience<Q> createAcquirerAudience(Function<Q, PublicKey> account) {
        return new Audience<>("its acquirer", (principal, request) -> principal.isAcquirerOf(account.apply(request)));
    }

    private static <Q> Audience<Q> createHolderAudience(Function<Q, PublicKey> key) {
        return new Audience<>("owner", (principal, request) -> principal.holdsKey(key.apply(request)));
    }

    private static boolean servesLocks(Principal principal, List<LockReference> locks) {
        Set<Integer> committeeIds =
                principal.listCommittees().stream().map(Committee::id).collect(Collectors.toSet());
        return locks.stream().allMatch(lock -> committeeIds.contains(PartitionKey.getCommitteeId(lock.partitionKey())));
    }

    private static List<Optional<ProvenLock>> filterProofs(Principal principal, List<Optional<ProvenLock>> locks) {
        return principal.isAuditor() || principal.isAcquirer()
                ? locks
                : locks.stream()
                        .map(found -> found.filter(
                                proven -> principal.holdsKey(proven.lock().owner())))
                        .toList();
    }

    /** An acquirer needs the lock and its proof, which every tap carries. It must not learn how much is spent. */
    private static @Nullable LockStatus filterLock(Principal principal, LockStatus status) {
        if (principal.holdsKey(status.lock().owner()) || principal.isAuditor()) {
            return status;
        }
        return principal.isAcquirer()
                ? new LockStatus(status.lock(), status.proof(), IntervalSet.EMPTY, LockStatus.State.OPEN, 0)
                : null;
    }

    private static @Nullable OwnerStatus filterOwnerStatus(Principal principal, OwnerStatus status) {
        return principal.isAuditor()
                        || principal.isAcquirerOf(status.owner())
                        || Stream.of(status.owner(), status.recoveryKey(), status.complianceKey())
                                .filter(Objects::nonNull)
                                .anyMatch(principal::holdsKey)
                ? status
                : null;
    }
}
