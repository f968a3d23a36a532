package org.signonce.client;

import java.security.SecureRandom;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.client.bank.BankResult;
import org.signonce.client.bank.RedemptionCursor;
import org.signonce.client.bank.RedemptionPage;
import org.signonce.client.bank.StatementReader;
import org.signonce.client.ledger.BankQueries;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Minter;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.api.ledger.SupplyPage;
import org.signonce.protocol.api.ledger.SupplyQuery;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/**
 * The link between a bank account and the ledger: mints, redemptions and statements. Thread-safe. Methods block, retry for 30 s and
 * then throw {@link CallFailedException}. Every method may be repeated, because a bank reference takes effect once.
 *
 * {@snippet :
 * try (Bank bank = Bank.connect(network, mintingKey)) {
 *     BankResult result = bank.mint(new BankReference("2027-01-31/0042"), account, 5_000);
 * }
 * }
 */
public final class Bank implements AutoCloseable {
    private final BlockingLoop loop;
    private final NetworkDirectory network;
    private final SigningKey key;
    private final LedgerClient client;
    private final BankQueries queries;
    private final SecureRandom random = new SecureRandom();

    private Bank(ProductionEnvironment environment, NetworkDirectory network, SigningKey key) {
        this.network = network;
        this.key = key;
        loop = new BlockingLoop(environment);
        client = loop.initialize(() -> new LedgerClient(environment, network).setReaderKey(() -> key));
        queries = client.getBankQueries();
    }

    /** @param key a minting key; for reading, also an auditor's or the issuer's; for {@link #redeem}, the account's */
    public static Bank connect(NetworkDirectory network, SigningKey key) {
        return new Bank(ProductionEnvironment.builder("bank-client", network).build(), network, key);
    }

    /** Creates {@code amount}, which reaches {@code account} at the end of the batch. */
    public BankResult mint(BankReference reference, PublicKey account, long amount) {
        return mintAll(List.of(new Operation.Mint(reference, account, amount))).getFirst();
    }

    /** Runs any number of mints in order, and returns their results. A refusal does not stop the later ones. */
    public List<BankResult> mintAll(List<Operation.Mint> mints) {
        mints.parallelStream().map(Operation.Mint::account).distinct().forEach(PublicKey::requireValidPoint);
        List<BankResult> results = new ArrayList<>();
        for (int start = 0; start < mints.size(); start += LedgerMethods.MAX_ITEMS) {
            List<Operation.Mint> chunk = mints.subList(start, Math.min(mints.size(), start + LedgerMethods.MAX_ITEMS));
            List<SignedOperation> signed =
                    chunk.stream().map(this::signOperation).toList();
            List<Decision> decisions = call(callback -> client.submitOperations(signed, callback));
            for (int index = 0; index < chunk.size(); index++) {
                results.add(describeMint(chunk.get(index), decisions.get(index)));
            }
        }
        return results;
    }

    /** Destroys {@code amount} of the available balance of the key's own account, for the operator to pay out. */
    public BankResult redeem(BankReference reference, long amount) {
        var redemption = new Operation.Redeem(reference, amount);
        SignedOperation signed = signOperation(redemption);
        Decision decision = call(callback -> client.submitOperation(signed, callback));
        String message = decision.outcome().isRefusal()
                ? call(callback ->
                        queries.describeRefusal(key.getPublicKey(), redemption, decision.outcome(), callback))
                : null;
        return new BankResult(decision.outcome(), decision.height(), message);
    }

    public Optional<SupplyChange> findMint(BankReference reference) {
        return call(callback -> queries.findMint(reference, callback));
    }

    public Optional<SupplyChange> findRedemption(PublicKey account, BankReference reference) {
        return call(callback -> queries.findRedemption(new RedemptionQuery(account, reference), callback));
    }

    public List<Minter> listMinters() {
        return call(queries::getMinters);
    }

    /** Returns the confirmed redemptions after {@code cursor}, which is empty at first. Those of one account are in order. */
    public RedemptionPage readRedemptions(String cursor) {
        NetworkId networkId = network.parameters().networkId();
        List<Long> indexes = RedemptionCursor.parseText(networkId, getPartitionCount(), cursor)
                .indexes();
        List<SupplyPage> pages = IntStream.range(0, indexes.size())
                .mapToObj(partition -> fetchPage(
                        partition,
                        new SupplyQuery(
                                /* readsRedemptions= */ true, 0, indexes.get(partition), SupplyQuery.MAX_LIMIT)))
                .toList();
        return new RedemptionPage(
                pages.stream()
                        .flatMap(page -> page.changes().stream())
                        .sorted(Comparator.comparingLong(SupplyChange::height))
                        .toList(),
                new RedemptionCursor(
                                networkId,
                                pages.stream().map(SupplyPage::nextIndex).toList())
                        .formatText(),
                pages.stream().anyMatch(page -> page.changes().size() == SupplyQuery.MAX_LIMIT));
    }

    /** Starts the statement of one day of ledger time in {@code zone}. */
    public StatementReader openStatement(LocalDate date, ZoneId zone) {
        return openStatement(
                date.atStartOfDay(zone).toInstant(),
                date.plusDays(1).atStartOfDay(zone).toInstant());
    }

    /** Starts the statement of the ledger time from {@code start} until before {@code end}. */
    public StatementReader openStatement(Instant start, Instant end) {
        var source = new StatementReader.Source() {
            @Override
            public long fetchConfirmedHeight() {
                return IntStream.range(0, getPartitionCount())
                        .mapToLong(partition -> Bank.this
                                .<PartitionStatus>call(callback -> client.getStatus(partition, callback))
                                .confirmedHeight())
                        .min()
                        .orElseThrow();
            }

            @Override
            public SealedBatch fetchBatch(long height) {
                return call(callback -> client.getBatch(LedgerRouting.COORDINATOR_PARTITION, height, callback));
            }

            @Override
            public SupplyPage fetchPage(int partition, SupplyQuery query) {
                return Bank.this.fetchPage(partition, query);
            }
        };
        return new StatementReader(source, network, start, end);
    }

    @Override
    public void close() {
        loop.environment().close();
    }

    private BankResult describeMint(Operation.Mint mint, Decision decision) {
        Outcome outcome = decision.outcome();
        String message = null;
        if (outcome == Outcome.REFERENCE_REUSED) {
            SupplyChange first = findMint(mint.reference()).orElseThrow();
            message = "reference '%s' has already minted %s to account %s, and this mint names %s and account %s"
                    .formatted(
                            mint.reference(),
                            first.amount(),
                            first.account().toChecksummedHex(),
                            mint.amount(),
                            mint.account().toChecksummedHex());
        } else if (outcome == Outcome.CAP_EXCEEDED) {
            message =
                    "amount=%s exceeds the rest of this minting key's cap; repeat the mint once the issuer has raised it"
                            .formatted(mint.amount());
        } else if (outcome == Outcome.UNAUTHORIZED) {
            message = "key %s is not a minting key, or is revoked"
                    .formatted(key.getPublicKey().toChecksummedHex());
        } else if (outcome.isRefusal()) {
            message = "the ledger refused to mint amount=%s: %s".formatted(mint.amount(), outcome.getExternalName());
        }
        return new BankResult(outcome, decision.height(), message);
    }

    /** The nonce is fresh, because a refusal is final for the signed bytes and not for their reference. */
    private SignedOperation signOperation(Operation operation) {
        return SignedOperation.sign(network.parameters().networkId(), operation, random.nextLong(), key);
    }

    private SupplyPage fetchPage(int partition, SupplyQuery query) {
        return call(callback -> queries.readSupplyChanges(partition, query, callback));
    }

    private int getPartitionCount() {
        return client.getRouting().getPartitionCount();
    }

    private <R> R call(Consumer<Consumer<CallResult<R>>> starter) {
        return loop.environment().await(starter).getOrThrow();
    }
}
