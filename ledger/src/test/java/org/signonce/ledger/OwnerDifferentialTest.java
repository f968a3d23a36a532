package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.OwnerModel.ModelLock;
import org.signonce.ledger.OwnerModel.Owner;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Compares random recoveries, freezes and the money of their owners with the {@link OwnerModel}, through snapshots, restarts and replaced disks. */
@Tag("slow")
class OwnerDifferentialTest {
    private static final int STEP_COUNT = 160;
    private static final int WINDOW_BATCHES = 70;
    private static final int MAX_SETTLING_BATCHES = 16;

    /** Exceeds a page of recalls, a step of reclaims and a chunk of the lock table. */
    private static final int BULK_COUNT = 1_100;

    private record Snapshot(
            long balance,
            long reserved,
            long debt,
            long returns,
            boolean isFrozen,
            PublicKey newOwner,
            PublicKey recoveryKey,
            long recalled,
            long uncovered) {}

    private record Sale(Owner payer, Owner payee, Spend spend) {}

    private final OwnerModel model = new OwnerModel();
    private final Set<Outcome> seenOutcomes = EnumSet.noneOf(Outcome.class);
    private final Map<SignedOperation, Decision> finalDecisions = new LinkedHashMap<>();
    private final List<Sale> oldSales = new ArrayList<>();
    private SplittableRandom random;
    private SimulatedLedger ledger;
    private List<SigningKey> authorityKeys;
    private SigningKey reversalKey;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void ledgerDecidesAsTheModel(long seed) {
        random = new SplittableRandom(seed);
        ledger = new SimulatedLedger(
                new TestNetwork(seed), seed, 3, 1 + (int) seed / 4, SimulatedLedger.createConfig(WINDOW_BATCHES, 0));
        authorityKeys = List.of(ledger.keys.createKey(), ledger.keys.createKey());
        reversalKey = ledger.keys.createKey();
        ledger.apply(
                new Operation.RegisterAcquirer(ledger.keys.createKey().getPublicKey(), reversalKey.getPublicKey()),
                ledger.keys.issuerKey);
        for (int step = 0; step < STEP_COUNT; step++) {
            while (model.owners.stream().filter(owner -> owner.newOwner == null).count() < 3) {
                addOwner();
            }
            if (step == STEP_COUNT / 8 || step == STEP_COUNT * 3 / 4) {
                model.complianceKey = authorityKeys.get(step < STEP_COUNT / 2 ? 0 : 1);
                ledger.apply(new Operation.SetComplianceKey(model.complianceKey.getPublicKey()), ledger.keys.issuerKey);
            } else if (step == STEP_COUNT / 2 && seed % 2 == 0) {
                freezeBulkOwner();
            }
            if (step % 12 == 6) {
                payAccount();
            } else {
                runStep();
            }
        }
        ledger.restartAll();
        compareState();
        new ExportAudit(ledger);
        assertThat(seenOutcomes)
                .contains(
                        Outcome.APPLIED,
                        Outcome.UNAUTHORIZED,
                        Outcome.NO_RECOVERY_KEY,
                        Outcome.SETTLED,
                        Outcome.SETTLED_TO_ACCOUNT);
        assertThat(model.owners).anyMatch(owner -> owner.newOwner != null);
    }

    private void runStep() {
        Owner owner = drawOwner();
        switch (random.nextInt(14)) {
            case 0, 1 -> {
                SigningKey recoveryKey = drawElement(authorityKeys);
                SigningKey signer = random.nextInt(3) > 0 ? owner.key : drawElement(authorityKeys);
                compareOutcome(
                        new Operation.SetRecoveryKey(owner.getPublicKey(), recoveryKey.getPublicKey(), null),
                        signer,
                        model.setRecoveryKey(signer, owner, recoveryKey));
            }
            case 2, 3 -> {
                Owner newOwner = drawOwner();
                SigningKey signer = drawElement(authorityKeys);
                compareOutcome(
                        new Operation.RecoverOwner(owner.getPublicKey(), newOwner.getPublicKey()),
                        signer,
                        model.recoverOwner(signer, owner, newOwner));
            }
            case 4, 5 ->
                setFrozen(
                        owner,
                        !owner.isFrozen || random.nextInt(5) == 0,
                        random.nextInt(5) > 0 && model.complianceKey != null
                                ? model.complianceKey
                                : drawElement(authorityKeys));
            case 6 -> transfer(owner, drawOwner());
            case 7 -> fundLocks(owner, random.nextBoolean() ? owner : drawOwner(), 1, random.nextInt(1, 100));
            case 8 -> payNewLock(owner, drawOwner());
            case 9 -> releaseRecalledLocks();
            case 10 -> moveReturns(owner);
            case 11 -> reverseOldSale();
            case 12 ->
                finalDecisions.forEach((signed, first) ->
                        assertThat(ledger.submit(signed).outcome()).isEqualTo(first.outcome()));
            default -> restartNodes();
        }
        compareState();
    }

    private void addOwner() {
        Owner owner = new Owner(ledger.createAccount(1_000));
        owner.available = 1_000;
        model.owners.add(owner);
        ledger.apply(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), owner.key);
        fundLocks(owner, owner, 2, 200);
        owner.isCollecting = random.nextBoolean();
        if (owner.isCollecting) {
            ledger.apply(new Operation.CollectReturns(0, getId(owner.locks.getFirst())), owner.key);
        }
    }

    private void freezeBulkOwner() {
        addOwner();
        Owner owner = model.owners.getLast();
        ledger.apply(new Operation.Issue(owner.getPublicKey(), 2L * BULK_COUNT), ledger.keys.issuerKey);
        owner.available += 2L * BULK_COUNT;
        long fallbackHeight = ledger.getSealedHeight() + 60;
        fundLocks(owner, owner, BULK_COUNT / 2, 2, fallbackHeight);
        fundLocks(owner, owner, BULK_COUNT / 2, 2, fallbackHeight);
        setFrozen(owner, true, model.complianceKey);
        ledger.restartAll();
        releaseRecalledLocks();
        compareState();
    }

    private void setFrozen(Owner owner, boolean isFrozen, SigningKey signer) {
        compareOutcome(
                new Operation.SetFrozen(owner.getPublicKey(), isFrozen),
                signer,
                model.setFrozen(signer, owner, isFrozen));
    }

    private void transfer(Owner payer, Owner payee) {
        long amount = random.nextInt(1, 400);
        Outcome expected = model.debitAccount(payer, amount);
        payee.available += expected == Outcome.APPLIED ? amount : 0;
        compareOutcome(new Operation.Transfer(payee.getPublicKey(), amount), payer.key, expected);
    }

    private void fundLocks(Owner payer, Owner owner, int lockCount, long amount) {
        fundLocks(payer, owner, lockCount, amount, ledger.getSealedHeight() + random.nextInt(100, 900));
    }

    private void fundLocks(Owner payer, Owner owner, int lockCount, long amount, long fallbackHeight) {
        Outcome expected = !payer.isRestricted() && owner.isRestricted()
                ? Outcome.INVALID_TERMS
                : model.debitAccount(payer, lockCount * amount);
        var order = new LockOrder(ledger.createTerms(owner.getPublicKey(), fallbackHeight), amount);
        SignedOperation funding =
                compareOutcome(new Operation.FundLocks(Collections.nCopies(lockCount, order)), payer.key, expected);
        if (expected == Outcome.APPLIED) {
            funding.getFundedLocks(ledger.keys.networkId).forEach(lock -> model.addLock(owner, lock));
        }
    }

    private void moveReturns(Owner owner) {
        long amount = Math.max(1, owner.returns);
        Outcome expected = owner.isRestricted()
                ? Outcome.UNAUTHORIZED
                : owner.returns > 0 ? Outcome.APPLIED : Outcome.INSUFFICIENT_FUNDS;
        if (expected == Outcome.APPLIED) {
            owner.returns = 0;
            owner.available += amount;
        }
        compareOutcome(
                new Operation.MoveReturns(0, new Payee.Account(owner.getPublicKey()), amount), owner.key, expected);
    }

    /** A certificate settles whatever the state of its owner. */
    private Spend settleSpend(Owner payer, Payee payee, Outcome expected) {
        long minFallbackMillis = ledger.parameters.getBatchTimeMillis(ledger.getSealedHeight() + 5);
        ModelLock lock = payer.locks.stream()
                .filter(candidate -> candidate.lock.fallbackTimeMillis() > minFallbackMillis)
                .findFirst()
                .orElse(null);
        if (lock == null) {
            return null;
        }
        long amount = Math.min(lock.getUnspentAmount(), random.nextInt(1, 80));
        SignedSpend signed = ledger.createSpend(payer.key, payee, new Input(getId(lock), lock.offset, amount));
        lock.offset += amount;
        assertThat(ledger.submit(ledger.certify(signed)).outcome()).isEqualTo(expected);
        seenOutcomes.add(expected);
        return signed.spend();
    }

    private void payNewLock(Owner payer, Owner payee) {
        Spend spend = settleSpend(
                payer,
                new Payee.NewLock(ledger.createTerms(payee.getPublicKey(), ledger.getSealedHeight() + 500)),
                payee.isRestricted() ? Outcome.SETTLED_TO_ACCOUNT : Outcome.SETTLED);
        if (spend != null && payee.isRestricted()) {
            payee.available += spend.amount();
        } else if (spend != null) {
            model.addLock(payee, spend.getPayeeLock());
        }
    }

    /** Runs three steps inside the payment's reversal window. */
    private void payAccount() {
        Owner payer = drawOwner();
        Owner payee = drawOwner();
        Spend spend = payer.equals(payee)
                ? null
                : settleSpend(payer, new Payee.Account(payee.getPublicKey()), Outcome.SETTLED);
        if (spend != null) {
            long windowEndHeight = ledger.getSpendDetails(spend).reservedUntilHeight();
            payee.reserved = spend.amount();
            compareState();
            for (int count = 0;
                    count < 3 && ledger.getSealedHeight() + 2 * MAX_SETTLING_BATCHES < windowEndHeight;
                    count++) {
                runStep();
            }
            ledger.awaitConfirmed(windowEndHeight);
            payee.reserved = 0;
            payee.available += spend.amount();
            oldSales.add(new Sale(payer, payee, spend));
            compareState();
        }
    }

    /** A registered acquirer may always reverse, and the payee only while it is unrestricted. */
    private void reverseOldSale() {
        if (!oldSales.isEmpty()) {
            Sale sale = oldSales.removeFirst();
            if (sale.payee.isRestricted()) {
                assertThat(ledger.submit(new Operation.Reverse(sale.spend), sale.payee.key)
                                .outcome())
                        .isEqualTo(Outcome.UNAUTHORIZED);
                assertThat(ledger.submit(new Operation.Refund(sale.spend, 1), reversalKey)
                                .outcome())
                        .isEqualTo(Outcome.INSUFFICIENT_FUNDS);
            }
            assertThat(ledger.submit(new Operation.Reverse(sale.spend), reversalKey)
                            .outcome())
                    .isEqualTo(Outcome.REFUND_DUE);
            sale.payee.debts.add(new OwnerModel.Debt(sale.payer, sale.spend.amount()));
        }
    }

    /** Requires that the ledger hands out exactly the recalled locks, and releases a part or all of a few. */
    private void releaseRecalledLocks() {
        // This ends the leases of the previous call.
        ledger.awaitConfirmed(ledger.getSealedHeight() + 4);
        compareState(/* marginBatches= */ 8);
        Map<Integer, List<ModelLock>> locksByPartition = model.owners.stream()
                .flatMap(owner -> owner.locks.stream())
                .filter(lock -> lock.isRecalled)
                .collect(Collectors.groupingBy(
                        lock -> ledger.client.getRouting().getLockPartition(0, lock.lock.owner())));
        locksByPartition.forEach((partition, locks) -> {
            List<LockRecall> recalls = new ArrayList<>();
            List<LockRecall> page;
            do {
                page = ledger.call(callback -> ledger.acquirerClient.takeRecalls(partition, List.of(), callback));
                recalls.addAll(page);
            } while (page.size() == OwnerMethods.MAX_RECALLS);
            assertThat(recalls.stream().map(LockRecall::range))
                    .containsExactlyInAnyOrderElementsOf(locks.stream()
                            .map(lock -> new Input(getId(lock), lock.offset, lock.getUnspentAmount()))
                            .toList());
            assertThat(recalls.getFirst().validate(ledger.parameters, new SpendValidator(ledger.parameters)))
                    .isInstanceOf(Validation.Valid.class);
            locks.stream().limit(3).forEach(this::releaseCoins);
        });
    }

    private void releaseCoins(ModelLock lock) {
        var range = new Input(getId(lock), lock.offset, random.nextBoolean() ? lock.getUnspentAmount() : 1);
        List<Statement> statements = ledger.keys.operatorKeys.stream()
                .limit(ledger.keys.committee.threshold())
                .map(key -> Statement.sign(
                        ledger.keys.networkId,
                        range,
                        List.of(new Statement.Entry(range.offset(), range.end(), Statement.RELEASED)),
                        key))
                .toList();
        ledger.<List<Decision>>call(callback ->
                ledger.client.submitReleases(List.of(new CoinRelease(0, lock.lock.owner(), statements)), callback));
        lock.offset = range.end();
        model.owners.stream()
                .filter(owner -> owner.locks.contains(lock))
                .forEach(owner -> owner.returnCoins(range.amount()));
    }

    private void restartNodes() {
        if (random.nextBoolean()) {
            ledger.restartAll();
        } else {
            SimulatedMachine primary = ledger.getPrimary(random.nextInt(3));
            ledger.destroyDisk(primary);
            ledger.start(primary);
            ledger.awaitReady();
        }
    }

    /** One in eight orders meets a restart before its batch has ended. */
    private SignedOperation compareOutcome(Operation operation, SigningKey signer, Outcome expected) {
        SignedOperation signed = ledger.client.signOperation(operation, signer);
        Decision decision = ledger.submit(signed);
        assertThat(decision.outcome()).as("%s", operation).isEqualTo(expected);
        seenOutcomes.add(expected);
        finalDecisions.put(signed, decision);
        if (random.nextInt(8) == 0) {
            ledger.restartAll();
        }
        ledger.awaitConfirmed(decision.height());
        return signed;
    }

    private void compareState() {
        compareState(/* marginBatches= */ 3);
    }

    /** Waits until the money in transit has arrived, and no reclaim is due within {@code marginBatches}. */
    private void compareState(int marginBatches) {
        long endHeight = ledger.getSealedHeight() + MAX_SETTLING_BATCHES;
        while (true) {
            long height = ledger.getSealedHeight() + 2;
            ledger.awaitConfirmed(height);
            model.moveMoney(ledger.parameters.getBatchTimeMillis(height));
            long marginMillis = ledger.parameters.getBatchTimeMillis(height + marginBatches);
            if (model.owners.stream()
                    .flatMap(owner -> owner.locks.stream())
                    .anyMatch(lock -> lock.isRecalled && lock.lock.fallbackTimeMillis() <= marginMillis)) {
                endHeight = height + MAX_SETTLING_BATCHES;
                continue;
            }
            List<Snapshot> expected = model.owners.stream()
                    .map(OwnerDifferentialTest::describeOwner)
                    .toList();
            List<Snapshot> actual = model.owners.stream().map(this::readOwner).toList();
            if (actual.equals(expected) || height >= endHeight) {
                assertThat(actual).containsExactlyElementsOf(expected);
                return;
            }
        }
    }

    private static Snapshot describeOwner(Owner owner) {
        return new Snapshot(
                owner.available + owner.reserved,
                owner.reserved,
                owner.debts.stream().mapToLong(OwnerModel.Debt::amount).sum(),
                owner.returns,
                owner.isFrozen,
                owner.newOwner == null ? null : owner.newOwner.getPublicKey(),
                owner.recoveryKey == null ? null : owner.recoveryKey.getPublicKey(),
                owner.isRestricted() ? owner.sumLocks(true) : 0,
                owner.isRestricted() ? owner.sumLocks(false) : 0);
    }

    private Snapshot readOwner(Owner owner) {
        List<OwnerStatus> statuses = IntStream.range(0, 3)
                .mapToObj(partition -> ledger.<OwnerStatus>call(
                        callback -> ledger.client.getOwnerStatus(partition, owner.getPublicKey(), callback)))
                .toList();
        assertThat(statuses.stream().map(OwnerStatus::restriction).distinct()).hasSize(1);
        OwnerStatus status = statuses.stream().reduce(OwnerStatus::addPartition).orElseThrow();
        AccountDetails account = ledger.getAccountDetails(owner.key);
        return new Snapshot(
                account.status().balance(),
                account.reservedAmount(),
                account.status().refundDebt(),
                ledger.getFunds(owner.key).returnBalance(),
                status.restriction().isFrozen(),
                status.restriction().newOwner(),
                status.recoveryKey(),
                status.recalledAmount(),
                status.uncoveredAmount());
    }

    private Hash getId(ModelLock lock) {
        return lock.lock.computeId(ledger.keys.networkId);
    }

    /** Prefers the newest owners, of which fewer are recovered. */
    private Owner drawOwner() {
        return drawElement(model.owners.subList(
                random.nextInt(4) == 0 ? 0 : Math.max(0, model.owners.size() - 4), model.owners.size()));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
