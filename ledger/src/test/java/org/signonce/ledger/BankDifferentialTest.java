package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Minter;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.api.ledger.SupplyPage;
import org.signonce.protocol.api.ledger.SupplyQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Compares every decision on random bank operations with the {@link BankModel}, through snapshots, restarts and replaced disks. */
class BankDifferentialTest {
    private static final int PARTITION_COUNT = 3;
    private static final int STEP_COUNT = 500;

    private final Set<Outcome> seenOutcomes = EnumSet.noneOf(Outcome.class);
    private final List<SignedOperation> submitted = new ArrayList<>();
    private SplittableRandom random;
    private SimulatedLedger ledger;
    private BankModel model;
    private List<SigningKey> mintingKeys;
    private List<SigningKey> accountKeys;
    private long lastMintHeight;

    /** The counts lie on both sides of one submission and of one page. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 1023", "3, 1024", "4, 1025", "5, 2100"})
    void ledgerDecidesAsTheModel(long seed, int bulkCount) {
        random = new SplittableRandom(seed);
        ledger = new SimulatedLedger(new TestNetwork(seed), seed, PARTITION_COUNT, 1 + (int) (seed % 2));
        model = new BankModel(ledger.keys.issuerKey.getPublicKey());
        mintingKeys = Stream.generate(ledger.keys::createKey).limit(4).toList();
        accountKeys = Stream.generate(ledger.keys::createKey).limit(8).toList();
        submitBulk(bulkCount);
        compareLists();
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep(step);
        }
        ledger.restartAll();

        compareLists();
        for (SigningKey key : accountKeys) {
            assertThat(ledger.getBalance(key)).isEqualTo(model.computeBalance(key.getPublicKey(), Long.MAX_VALUE));
        }
        assertThat(ledger.call(ledger.client.getBankQueries()::getMinters))
                .containsExactlyElementsOf(model.minters.values());
        var _ = new ExportAudit(ledger);
        assertThat(seenOutcomes)
                .contains(Outcome.APPLIED, Outcome.ALREADY_APPLIED, Outcome.REFERENCE_REUSED, Outcome.CAP_EXCEEDED)
                .contains(Outcome.UNAUTHORIZED, Outcome.INSUFFICIENT_FUNDS);
    }

    private void submitBulk(int count) {
        SigningKey mintingKey = ledger.keys.createKey();
        SigningKey accountKey = accountKeys.getFirst();
        submitOperation(new Operation.SetMinter(mintingKey.getPublicKey(), 2L * count), ledger.keys.issuerKey);
        List<BankReference> references = IntStream.range(0, count)
                .mapToObj(index -> new BankReference("ref-" + 5 * index))
                .toList();
        submitOperations(references.stream()
                .map(reference -> ledger.client.signOperation(
                        new Operation.Mint(reference, accountKey.getPublicKey(), 2), mintingKey))
                .toList());
        submitOperations(references.stream()
                .map(reference -> ledger.client.signOperation(new Operation.Redeem(reference, 1), accountKey))
                .toList());
    }

    private void runStep(int step) {
        int choice = random.nextInt(100);
        SigningKey mintingKey = drawElement(mintingKeys);
        SigningKey accountKey = drawElement(accountKeys);
        Minter minter = model.minters.get(mintingKey.getPublicKey());
        var reference = new BankReference("ref-" + random.nextInt(step + 1));
        if (choice < 30) {
            long remaining = minter == null ? 0 : minter.getRemainingAmount();
            submitOperation(
                    new Operation.Mint(reference, accountKey.getPublicKey(), drawAmount(remaining)), mintingKey);
        } else if (choice < 50) {
            long balance = model.computeBalance(accountKey.getPublicKey(), Long.MAX_VALUE);
            submitOperation(new Operation.Redeem(reference, drawAmount(balance)), accountKey);
        } else if (choice < 62) {
            submitOperations(List.of(drawElement(submitted)));
        } else if (choice < 74) {
            repeatReference(mintingKey, accountKey);
        } else if (choice < 86) {
            PublicKey key = (random.nextInt(10) == 0 ? ledger.keys.issuerKey : mintingKey).getPublicKey();
            long cap = Math.max(0, (minter == null ? 0 : minter.mintedAmount()) + random.nextInt(-50, 400));
            submitOperation(
                    new Operation.SetMinter(key, cap), random.nextInt(10) == 0 ? mintingKey : ledger.keys.issuerKey);
        } else if (choice < 88) {
            submitOperation(new Operation.RevokeMinter(mintingKeys.getLast().getPublicKey()), ledger.keys.issuerKey);
        } else if (choice < 96) {
            ledger.simulation.runFor(Duration.ofMillis(random.nextInt(1_500)));
        } else if (choice < 99) {
            ledger.restartAll();
        } else {
            SimulatedMachine primary = ledger.getPrimary(random.nextInt(PARTITION_COUNT));
            ledger.destroyDisk(primary);
            ledger.start(primary);
            ledger.awaitReady();
        }
    }

    /** Signs an earlier reference anew, in half of the cases for another account. */
    private void repeatReference(SigningKey mintingKey, SigningKey otherAccountKey) {
        if (model.changes.isEmpty()) {
            return;
        }
        SupplyChange change = model.changes.reversed().get(random.nextInt(Math.min(100, model.changes.size())));
        SigningKey accountKey = random.nextBoolean()
                ? otherAccountKey
                : accountKeys.stream()
                        .filter(key -> key.getPublicKey().equals(change.account()))
                        .findFirst()
                        .orElseThrow();
        long amount = change.amount() + random.nextInt(4) / 3;
        if (change.kind() == SupplyChange.Kind.MINT) {
            submitOperation(new Operation.Mint(change.reference(), accountKey.getPublicKey(), amount), mintingKey);
        } else {
            submitOperation(new Operation.Redeem(change.reference(), amount), accountKey);
        }
    }

    /** Often draws {@code limit} or one more. */
    private long drawAmount(long limit) {
        return random.nextInt(3) == 0 ? Math.max(1, limit + random.nextInt(2)) : random.nextInt(1, 40);
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private void submitOperation(Operation operation, SigningKey signerKey) {
        submitOperations(List.of(ledger.client.signOperation(operation, signerKey)));
    }

    /** A redemption waits for the earlier mints, because a partition takes operations while the credits of the last batch arrive. */
    private void submitOperations(List<SignedOperation> operations) {
        if (operations.stream().anyMatch(signed -> signed.operation() instanceof Operation.Redeem)) {
            ledger.awaitConfirmed(lastMintHeight);
        }
        long creditedHeight = lastMintHeight;
        List<Decision> decisions = ledger.call(callback -> ledger.client.submitOperations(operations, callback));
        for (int index = 0; index < operations.size(); index++) {
            SignedOperation signed = operations.get(index);
            Decision decision = decisions.get(index);
            assertThat(decision.outcome())
                    .as("%s", signed)
                    .isEqualTo(model.runOperation(signed, decision.height(), creditedHeight));
            if (signed.operation() instanceof Operation.Mint) {
                lastMintHeight = Math.max(lastMintHeight, decision.height());
            }
            seenOutcomes.add(decision.outcome());
        }
        submitted.addAll(operations.subList(0, Math.min(10, operations.size())));
    }

    private void compareLists() {
        long lastHeight = ledger.getSealedHeight() + 2;
        ledger.awaitConfirmed(lastHeight);
        for (long minHeight : List.of(0L, random.nextLong(lastHeight), lastHeight)) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                compareList(partition, SupplyChange.Kind.MINT, minHeight);
                compareList(partition, SupplyChange.Kind.REDEMPTION, minHeight);
            }
        }
    }

    private void compareList(int partition, SupplyChange.Kind kind, long minHeight) {
        boolean isRedemption = kind == SupplyChange.Kind.REDEMPTION;
        List<SupplyChange> listed = new ArrayList<>();
        int limit = random.nextBoolean() ? SupplyQuery.MAX_LIMIT : 50;
        SupplyPage page = new SupplyPage(List.of(), 0, 0);
        do {
            var query = new SupplyQuery(isRedemption, minHeight, page.nextIndex(), limit);
            page = ledger.call(
                    callback -> ledger.client.getBankQueries().readSupplyChanges(partition, query, callback));
            listed.addAll(page.changes());
        } while (page.changes().size() == limit);
        assertThat(listed.stream().filter(change -> change.kind() != SupplyChange.Kind.GENESIS_BOND))
                .containsExactlyElementsOf(model.changes.stream()
                        .filter(change -> change.kind() == kind && change.height() >= minHeight)
                        .filter(change -> partition
                                == (isRedemption
                                        ? ledger.client.getRouting().getAccountPartition(change.account())
                                        : 0))
                        .toList());
    }
}
