package org.signonce.protocol.api.ledger;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The external methods of a ledger partition. Every answer reflects only durable state. */
public final class LedgerMethods {
    /** The most certificates or operations in one submission. */
    public static final int MAX_ITEMS = CertificateBundle.MAX_CERTIFICATES;

    public static final int MAX_SUBMISSION_BYTES = 4 << 20;

    /** The most spends, locks or pieces of evidence in one query or its answer. */
    public static final int MAX_QUERY_ITEMS = 64;

    public static final int MAX_LOCK_REFERENCES = 256;

    public static final int MAX_PROVEN_SPENDS = 256;

    /** The longest time for which the ledger holds a long poll. */
    public static final Duration MAX_POLL_DURATION = Duration.ofSeconds(5);

    public static final Codec<Long> NUMBER_CODEC = new Codec<>(ByteWriter::writeVarint, ByteReader::readVarint);

    /** Submissions stay encoded until a worker thread decodes them, and the log stores them as they are. */
    private static final Codec<byte[]> SUBMISSION =
            new Codec<>(ByteWriter::writeBytes, reader -> reader.readBytes("submission", MAX_SUBMISSION_BYTES));

    private static final Codec<Receipt> RECEIPT = Codec.of(Receipt::readFrom);
    private static final Codec<PageRequest> PAGE_REQUEST = Codec.of(PageRequest::readFrom);
    private static final Codec<List<Spend>> SPENDS =
            Codec.of(Spend::readFrom).toListCodec("spend count", MAX_QUERY_ITEMS);

    /** Takes an encoded {@link CertificateBundle}. */
    public static final Method<byte[], Receipt> SUBMIT_CERTIFICATES =
            define(300, "submit_certificates", SUBMISSION, RECEIPT);

    /** Takes the encoding of {@link SignedOperation#LIST_CODEC}. */
    public static final Method<byte[], Receipt> SUBMIT_OPERATIONS =
            define(301, "submit_operations", SUBMISSION, RECEIPT);

    /** Takes an encoded {@link Endorsement} of a {@link org.signonce.protocol.Capture#LIST_CODEC list of captures}. */
    public static final Method<byte[], Receipt> SUBMIT_CAPTURES = define(308, "submit_captures", SUBMISSION, RECEIPT);

    /** Takes one encoded {@link Evidence}. */
    public static final Method<byte[], Receipt> SUBMIT_EVIDENCE = define(302, "submit_evidence", SUBMISSION, RECEIPT);

    /** Takes the encoding of {@link org.signonce.protocol.CoinRelease#LIST_CODEC}. */
    public static final Method<byte[], Receipt> SUBMIT_RELEASES = define(303, "submit_releases", SUBMISSION, RECEIPT);

    /** Takes a fresh nonce. */
    public static final Method<Hash, TimeReply> GET_TIME =
            define(310, "get_time", Hash.CODEC, Codec.of(TimeReply::readFrom));

    /** A long poll that ends when the sealed height has reached the argument. */
    public static final Method<Long, PartitionStatus> GET_STATUS =
            define(311, "get_status", NUMBER_CODEC, Codec.of(PartitionStatus::readFrom));

    /** Takes a height. The header's status is {@code CONFIRMED} once the batch is. */
    public static final Method<Long, SealedBatch> GET_BATCH =
            define(312, "get_batch", NUMBER_CODEC, Codec.of(SealedBatch::readFrom));

    public static final Method<PageRequest, ExportPage> EXPORT_BATCH =
            define(313, "export_batch", PAGE_REQUEST, Codec.of(ExportPage::readFrom));

    public static final Method<PublicKey, AccountStatus> GET_ACCOUNT =
            define(314, "get_account", PublicKey.CODEC, Codec.of(AccountStatus::readFrom));

    /** Takes a lock ID, and finds fully spent and reclaimed locks too. */
    public static final Method<Hash, LockStatus> GET_LOCK =
            define(315, "get_lock", Hash.CODEC, Codec.of(LockStatus::readFrom));

    public static final Method<OwnerLocksRequest, OwnerLocksPage> GET_OWNER_LOCKS =
            define(316, "get_owner_locks", Codec.of(OwnerLocksRequest::readFrom), Codec.of(OwnerLocksPage::readFrom));

    /** A long poll that ends when the owner has a provable lock that the query does not name, or another returned total. */
    public static final Method<FundsQuery, Funds> WATCH_FUNDS =
            define(346, "watch_funds", Codec.of(FundsQuery::readFrom), Codec.of(Funds::readFrom));

    /** Takes lock IDs, and returns each live or closed lock that is confirmed or certified with its signed proof. */
    public static final Method<List<Hash>, List<Optional<ProvenLock>>> PROVE_LOCKS = define(
            347,
            "prove_locks",
            Hash.CODEC.toListCodec("lock count", MAX_LOCK_REFERENCES),
            new Codec<Optional<ProvenLock>>(
                            (writer, lock) -> writer.writeOptional(lock.orElse(null)),
                            reader -> Optional.ofNullable(reader.readOptional(ProvenLock::readFrom)))
                    .toListCodec("lock count", MAX_LOCK_REFERENCES));

    /** The cursor is the page index. */
    public static final Method<PageRequest, LockIdPage> GET_LOCK_IDS =
            define(317, "get_lock_ids", PAGE_REQUEST, Codec.of(LockIdPage::readFrom));

    public static final Method<List<Spend>, List<SpendStatus>> GET_SPEND_STATUSES = define(
            318,
            "get_spend_statuses",
            SPENDS,
            Codec.of(SpendStatus::readFrom).toListCodec("status count", MAX_QUERY_ITEMS));

    /** Returns, for each spend, up to four settled certificates that conflict with it. */
    public static final Method<List<Spend>, CertificateBundle> FIND_CONFLICTS =
            define(319, "find_conflicts", SPENDS, CertificateBundle.CODEC);

    public static final Method<Empty, RegistryDetails> GET_REGISTRY_DETAILS =
            define(339, "get_registry_details", Empty.CODEC, Codec.of(RegistryDetails::readFrom));

    /** Returns {@link Registry#toNarrowFormat}. */
    public static final Method<Empty, Registry> GET_REGISTRY =
            define(320, "get_registry", Empty.CODEC, Codec.of(Registry::readFrom));

    /** Takes an operator's key. Only partition 0 holds bonds. */
    public static final Method<PublicKey, BondStatus> GET_BOND =
            define(321, "get_bond", PublicKey.CODEC, Codec.of(BondStatus::readFrom));

    /** A long poll for this partition's evidence, from the index given as the argument on. */
    public static final Method<Long, List<Evidence>> POLL_EVIDENCE = define(
            345, "poll_evidence_v2", NUMBER_CODEC, Evidence.CODEC.toListCodec("evidence count", MAX_QUERY_ITEMS));

    /**
     * Returns, for each lock, coins that no certificate can spend any more: all coins of a lock that is not live, and
     * otherwise exactly the spent ones, or none while the ledger knows them only approximately.
     */
    public static final Method<List<LockReference>, List<IntervalSet>> GET_SPENT_RANGES = define(
            324,
            "get_spent_ranges",
            Codec.of(LockReference::readFrom).toListCodec("lock count", MAX_LOCK_REFERENCES),
            Codec.of(IntervalSet::readFrom).toListCodec("lock count", MAX_LOCK_REFERENCES));

    /**
     * Returns, for each lock that is fully spent or reclaimed, every {@link LockNumber} that a proof of it can state. The
     * list is empty for any other lock.
     */
    public static final Method<List<LockReference>, List<List<Long>>> GET_CLOSED_LOCK_NUMBERS = define(
            335,
            "get_closed_lock_numbers",
            Codec.of(LockReference::readFrom).toListCodec("lock count", MAX_LOCK_REFERENCES),
            LockNumber.LIST_CODEC.toListCodec("lock count", MAX_LOCK_REFERENCES));

    /** Any partition answers, with its copy as of the last batch. */
    public static final Method<Empty, NetworkPolicy> GET_POLICY =
            define(325, "get_policy", Empty.CODEC, Codec.of(NetworkPolicy::readFrom));

    public static final Method<PublicKey, BondDetails> GET_BOND_DETAILS =
            define(326, "get_bond_details", PublicKey.CODEC, Codec.of(BondDetails::readFrom));

    public static final Method<PublicKey, AccountDetails> GET_ACCOUNT_DETAILS =
            define(327, "get_account_details", PublicKey.CODEC, Codec.of(AccountDetails::readFrom));

    public static final Method<List<Spend>, List<SpendDetails>> GET_SPEND_DETAILS = define(
            328,
            "get_spend_details",
            SPENDS,
            Codec.of(SpendDetails::readFrom).toListCodec("status count", MAX_QUERY_ITEMS));

    /** Verifies the owner's signature of each spend, so that nobody can probe a lock with an invented one. */
    public static final Method<List<SignedSpend>, List<SpendVerdict>> GET_SPEND_VERDICTS = define(
            360,
            "get_spend_verdicts",
            Codec.of(SignedSpend::readFrom).toListCodec("spend count", MAX_QUERY_ITEMS),
            Codec.of(SpendVerdict::readFrom).toListCodec("verdict count", MAX_QUERY_ITEMS));

    /** Every partition holds a part of an account's movements. */
    public static final Method<MovementQuery, MovementPage> GET_MOVEMENTS =
            define(329, "get_movements_v2", Codec.of(MovementQuery::readFrom), Codec.of(MovementPage::readFrom));

    /** Every partition holds the events of its own spends. The oldest is first. */
    public static final Method<PaymentQuery, List<PaymentEvent>> FIND_PAYMENTS = define(
            350,
            "find_payments",
            Codec.of(PaymentQuery::readFrom),
            Codec.of(PaymentEvent::readFrom).toListCodec("event count", PaymentQuery.MAX_EVENTS));

    public static final Method<ContinuedPaymentQuery, List<PaymentEvent>> FIND_MORE_PAYMENTS =
            define(354, "find_more_payments", Codec.of(ContinuedPaymentQuery::readFrom), FIND_PAYMENTS.responseCodec());

    /** Returns the IDs of the matching spends whose certificate a gateway submitted, and not their owner. */
    public static final Method<PaymentQuery, List<Hash>> FIND_GATEWAY_SPENDS = define(
            361,
            "find_gateway_spends",
            Codec.of(PaymentQuery::readFrom),
            Hash.CODEC.toListCodec("spend count", PaymentQuery.MAX_EVENTS));

    public static final Method<PaymentFeedQuery, PaymentFeedPage> READ_PAYMENT_FEED =
            define(351, "read_payment_feed", Codec.of(PaymentFeedQuery::readFrom), Codec.of(PaymentFeedPage::readFrom));

    /** Lets a wallet that is restored from its key recognize its earlier request IDs and paid invoices. */
    public static final Method<TransferQuery, TransferPage> READ_TRANSFERS =
            define(358, "read_transfers", Codec.of(TransferQuery::readFrom), Codec.of(TransferPage::readFrom));

    /** Like {@link #READ_TRANSFERS}, for the request IDs of fundings. The partition of the account answers. */
    public static final Method<MovementQuery, FundingPage> READ_FUNDINGS =
            define(359, "read_fundings", Codec.of(MovementQuery::readFrom), Codec.of(FundingPage::readFrom));

    /** Fails with {@code INVALID_ARGUMENT} unless the owner has signed the spend, so that nobody can probe a lock. */
    public static final Method<SignedSpend, CoinUse> GET_COIN_USE =
            define(367, "get_coin_use", Codec.of(SignedSpend::readFrom), Codec.of(CoinUse::readFrom));

    /** Fails with {@code NOT_FOUND} if no transfer is registered. */
    public static final Method<RegisteredTransferQuery, Spend> GET_REGISTERED_TRANSFER = define(
            399, "get_registered_transfer", Codec.of(RegisteredTransferQuery::readFrom), Codec.of(Spend::readFrom));

    public static final Method<NoteQuery, List<String>> GET_NOTES =
            define(352, "get_notes", Codec.of(NoteQuery::readFrom), NoteQuery.ANSWER_CODEC);

    /** Takes an owner, and returns what the accounts of this partition owe it for late reversals. */
    public static final Method<PublicKey, Long> GET_OWED_AMOUNT = define(
            356, "get_owed_amount", PublicKey.CODEC, new Codec<>(ByteWriter::writeVarint, ByteReader::readVarint));

    /** Takes a payee. Every partition holds the claims of its own spends. */
    public static final Method<PublicKey, ClaimTotals> GET_CLAIM_TOTALS =
            define(330, "get_claim_totals", PublicKey.CODEC, Codec.of(ClaimTotals::readFrom));

    public static final Method<List<Spend>, SignedStatuses> PROVE_REVERSALS = define(
            331,
            "prove_reversals",
            Codec.of(Spend::readFrom).toListCodec("spend count", MAX_PROVEN_SPENDS),
            Codec.of(SignedStatuses::readFrom));

    /** Any partition answers. */
    public static final Method<ReversalKeyQuery, ReversalKeyPage> GET_REVERSAL_KEY_ACCOUNTS = define(
            332,
            "get_reversal_key_accounts",
            Codec.of(ReversalKeyQuery::readFrom),
            Codec.of(ReversalKeyPage::readFrom));

    /** Takes an identity key, or a current or earlier reversal key. Any partition answers. */
    public static final Method<PublicKey, AcquirerStatus> GET_ACQUIRER =
            define(333, "get_acquirer", PublicKey.CODEC, Codec.of(AcquirerStatus::readFrom));

    /** Every partition holds those of its own spends. */
    public static final Method<PageRequest, EarlyReversalPage> GET_EARLY_REVERSALS =
            define(334, "get_early_reversals", PAGE_REQUEST, Codec.of(EarlyReversalPage::readFrom));

    private LedgerMethods() {}

    private static <Q, R> Method<Q, R> define(int id, String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
        return new Method<>(id, "ledger." + name, Access.PUBLIC, requestCodec, responseCodec);
    }
}
