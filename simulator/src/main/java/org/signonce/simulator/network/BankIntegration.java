package org.signonce.simulator.network;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.signonce.client.bank.StatementReader;
import org.signonce.client.bank.SupplyStatement;
import org.signonce.client.ledger.BankQueries;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Minter;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.api.ledger.SupplyPage;
import org.signonce.protocol.api.ledger.SupplyQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;

/**
 * Two minting keys that both get the bank's notifications, some repeated with another account or amount, and accounts that redeem to
 * a few shared references. The issuer raises the caps, and revokes one key. It checks each decision, and at the end the statement.
 */
final class BankIntegration {
    private static final int ACCOUNT_COUNT = 4;
    private static final int REDEMPTION_REFERENCE_COUNT = 12;
    private static final long CAP_STEP = 400;

    private final Testbed testbed;
    private final BlockingLedger blockingLedger;
    private final LedgerClient ledger;
    private final List<SigningKey> mintingKeys;
    private final List<SigningKey> accountKeys;
    private final List<Operation.Mint> notifications = new ArrayList<>();

    /** The highest cap that the issuer has signed. */
    private final Map<PublicKey, Long> caps = new HashMap<>();

    private final Set<PublicKey> revokedKeys = new HashSet<>();

    /** What the receipts have shown as applied, by the reference of a mint or the query of a redemption. */
    private final Map<Object, SupplyChange> changesByKey = new LinkedHashMap<>();

    private int pendingCount;

    BankIntegration(Testbed testbed, BlockingLedger blockingLedger) {
        this.testbed = testbed;
        this.blockingLedger = blockingLedger;
        ledger = new LedgerClient(
                testbed.simulation.addClientMachine("bank").boot(), testbed.directory, Duration.ofHours(1));
        mintingKeys = Stream.generate(() -> SigningKey.generate(testbed.random))
                .limit(2)
                .toList();
        accountKeys = Stream.generate(() -> SigningKey.generate(testbed.random))
                .limit(ACCOUNT_COUNT)
                .toList();
    }

    void startTraffic() {
        mintingKeys.forEach(key -> raiseCap(key.getPublicKey()));
        testbed.repeatDuringTraffic(250, this::submitMint);
        testbed.repeatDuringTraffic(500, this::submitRedemption);
        testbed.repeatDuringTraffic(
                4_000, () -> raiseCap(testbed.drawElement(mintingKeys).getPublicKey()));
        PublicKey leakedKey = mintingKeys.getLast().getPublicKey();
        testbed.simulation.schedule(
                testbed.drawDelay(NetworkScenario.TRAFFIC_MILLIS),
                () -> submitOperation(new Operation.RevokeMinter(leakedKey), testbed.issuerKey, (_, decision) -> {
                    if (decision.outcome() == Outcome.APPLIED) {
                        revokedKeys.add(leakedKey);
                    }
                }));
    }

    /** Returns the mints minus the redemptions up to batch {@code height}. */
    long sumChanges(long height) {
        return changesByKey.values().stream()
                .filter(change -> change.height() <= height)
                .mapToLong(SupplyChange::getSignedAmount)
                .sum();
    }

    /** Requires that the statement, the lookups and the balances agree with the receipts. */
    void checkSupply() {
        testbed.awaitMatch(
                Audit.SETTLEMENT_TIMEOUT,
                () -> pendingCount == 0 ? null : "liveness: a bank operation has no decision");
        blockingLedger.awaitBatches(1);
        Set<SupplyChange> listed = new HashSet<>();
        SupplyStatement statement = new StatementReader(
                        createSource(), testbed.directory, Instant.EPOCH, Instant.ofEpochMilli(Long.MAX_VALUE / 2))
                .readChanges(change -> {
                    if (change.reference() != null) {
                        listed.add(change);
                    }
                });
        testbed.require(
                statement.getDifference() == 0 && listed.equals(Set.copyOf(changesByKey.values())),
                () -> Rule.MONEY_SUPPLY.describeViolation(
                        "%s lists %d mints and redemptions, and %d have receipts",
                        statement, listed.size(), changesByKey.size()));
        BankQueries queries = ledger.getBankQueries();
        for (Minter minter : this.<List<Minter>>call(queries::getMinters)) {
            testbed.require(
                    minter.mintedAmount() == sumMints(minter.key()),
                    () -> Rule.MINT_AUTHORITY.describeViolation(
                            "%s has receipts for %d", minter, sumMints(minter.key())));
        }
        changesByKey.forEach((key, change) -> {
            Optional<SupplyChange> found = call(callback -> {
                if (key instanceof RedemptionQuery query) {
                    queries.findRedemption(query, callback);
                } else {
                    queries.findMint((BankReference) key, callback);
                }
            });
            testbed.require(
                    found.equals(Optional.of(change)),
                    () -> Rule.BANK_REFERENCE_ONCE.describeViolation(
                            "%s has a receipt, but its reference finds %s", change, found));
        });
        accountKeys.forEach(key -> checkBalance(key.getPublicKey()));
    }

    private void checkBalance(PublicKey account) {
        long expected = changesByKey.values().stream()
                .filter(change -> change.account().equals(account))
                .mapToLong(SupplyChange::getSignedAmount)
                .sum();
        long balance = blockingLedger.getAccount(account).balance();
        testbed.require(
                balance == expected,
                () -> Rule.MONEY_SUPPLY.describeViolation(
                        "account %s holds %d, expected %d", account, balance, expected));
    }

    private void raiseCap(PublicKey key) {
        submitOperation(
                new Operation.SetMinter(key, caps.merge(key, CAP_STEP, Long::sum)), testbed.issuerKey, (_, _) -> {});
    }

    private void submitMint() {
        int choice = notifications.isEmpty() ? 0 : testbed.random.nextInt(4);
        BankReference reference = choice < 2
                ? new BankReference("in-" + notifications.size())
                : testbed.drawElement(notifications).reference();
        Operation.Mint mint = choice == 3
                ? testbed.drawElement(notifications)
                : new Operation.Mint(
                        reference, testbed.drawElement(accountKeys).getPublicKey(), testbed.random.nextLong(1, 200));
        notifications.add(mint);
        SigningKey key = testbed.drawElement(mintingKeys);
        PublicKey minter = key.getPublicKey();
        boolean wasRevoked = revokedKeys.contains(minter);
        submitOperation(mint, key, (id, decision) -> {
            recordDecision(
                    mint.reference(),
                    decision.outcome(),
                    new SupplyChange(
                            SupplyChange.Kind.MINT,
                            decision.height(),
                            id,
                            minter,
                            mint.account(),
                            mint.amount(),
                            mint.reference()));
            testbed.require(
                    sumMints(minter) <= caps.getOrDefault(minter, 0L)
                            && (!wasRevoked || decision.outcome().isRefusal()),
                    () -> Rule.MINT_AUTHORITY.describeViolation(
                            "key %s has minted %d with cap=%d and wasRevoked=%b",
                            minter, sumMints(minter), caps.getOrDefault(minter, 0L), wasRevoked));
        });
    }

    private void submitRedemption() {
        SigningKey key = testbed.drawElement(accountKeys);
        PublicKey account = key.getPublicKey();
        var reference = new BankReference("out-" + testbed.random.nextInt(REDEMPTION_REFERENCE_COUNT));
        long amount = 100L * testbed.random.nextInt(1, 3);
        submitOperation(
                new Operation.Redeem(reference, amount),
                key,
                (id, decision) -> recordDecision(
                        new RedemptionQuery(account, reference),
                        decision.outcome(),
                        new SupplyChange(
                                SupplyChange.Kind.REDEMPTION,
                                decision.height(),
                                id,
                                account,
                                account,
                                amount,
                                reference)));
    }

    private void recordDecision(Object key, Outcome outcome, SupplyChange change) {
        testbed.counters.increment(change.kind().getExternalName() + "." + outcome.getExternalName());
        SupplyChange earlier = outcome == Outcome.APPLIED ? changesByKey.putIfAbsent(key, change) : null;
        testbed.require(
                earlier == null,
                () -> Rule.BANK_REFERENCE_ONCE.describeViolation(
                        "both %s and %s are applied", String.valueOf(earlier), change));
    }

    private long sumMints(PublicKey minter) {
        return changesByKey.values().stream()
                .filter(change -> change.signer().equals(minter))
                .mapToLong(SupplyChange::amount)
                .sum();
    }

    private void submitOperation(Operation operation, SigningKey signer, BiConsumer<Hash, Decision> onDecided) {
        SignedOperation signed = ledger.signOperation(operation, signer);
        pendingCount++;
        ledger.submitOperation(signed, result -> {
            pendingCount--;
            onDecided.accept(signed.id(), result.getOrThrow());
        });
    }

    private StatementReader.Source createSource() {
        long confirmedHeight = blockingLedger.getOpenHeight();
        blockingLedger.awaitConfirmed(confirmedHeight);
        return new StatementReader.Source() {
            @Override
            public long fetchConfirmedHeight() {
                return confirmedHeight;
            }

            @Override
            public SealedBatch fetchBatch(long height) {
                return blockingLedger.getBatch(0, height);
            }

            @Override
            public SupplyPage fetchPage(int partition, SupplyQuery query) {
                return call(callback -> ledger.getBankQueries().readSupplyChanges(partition, query, callback));
            }
        };
    }

    private <R> R call(Consumer<Consumer<CallResult<R>>> starter) {
        return testbed.simulation.await(starter).getOrThrow();
    }
}
