package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;

/**
 * One run of a whole network: wallets, terminals, gateways, guarantors, ledger and watchtowers, with a cheating owner,
 * corrupted requests, perhaps colluding operators, and random faults. Monitors check each message as it is sent. After
 * the faults end, payments must work again and the ledger must match the terminals' decisions.
 */
public final class NetworkSimulation {
    private static final long AMPLE_BOND = 10_000_000;
    private static final long MAX_SMALL_BOND = 100;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(40);

    private final Testbed testbed;
    private final Servers servers;
    private final BlockingLedger blockingLedger;
    private final VoteMonitor votes;
    private final ReceiptMonitor receipts;
    private final AcceptanceMonitor acceptances;
    private final ReturnMonitor returns;
    private final List<Merchant> merchants = new ArrayList<>();
    private final List<Checkout> checkouts = new ArrayList<>();
    private final List<DirectTerminal> directTerminals = new ArrayList<>();
    private final List<Shopper> shoppers;
    private final CheaterWallet cheaterWallet;
    private final Cheater cheater;
    private final AcquirerAdmin acquirer;
    private final Audit audit;
    private @Nullable Hotel hotel;
    private @Nullable BankIntegration bank;

    private NetworkSimulation(Testbed testbed) {
        this.testbed = testbed;
        servers = new Servers(testbed);
        blockingLedger = new BlockingLedger(testbed);
        votes = new VoteMonitor(testbed);
        receipts = new ReceiptMonitor(testbed, votes);
        new VoidedSpendMonitor(testbed, receipts).start();
        new TreeReceiptMonitor(testbed).start();
        acceptances = new AcceptanceMonitor(testbed, votes, receipts);
        shoppers = List.of(
                new Shopper(testbed, 0, Shopper.Usage.RESTORED),
                new Shopper(
                        testbed, 1, testbed.random.nextInt(3) == 0 ? Shopper.Usage.TWO_DEVICES : Shopper.Usage.INTACT),
                new Shopper(testbed, 2, Shopper.Usage.INTACT));
        returns = new ReturnMonitor(testbed, servers, votes.records, receipts, blockingLedger, shoppers);
        for (int index = 0; index < 2; index++) {
            Merchant merchant = new Merchant(testbed, index);
            merchants.add(merchant);
            checkouts.add(new Checkout(testbed, votes, merchant, index, returns::addFailedTap));
            directTerminals.add(new DirectTerminal(testbed, merchant, index, returns::addFailedTap));
        }
        cheaterWallet = new CheaterWallet(testbed);
        cheater = new Cheater(
                testbed, cheaterWallet, List.of(checkouts.getFirst(), checkouts.getLast(), directTerminals.getFirst()));
        acquirer = new AcquirerAdmin(testbed);
        audit = new Audit(testbed, blockingLedger, votes, receipts);
    }

    /** Runs one seed and returns its counters, or throws an error that names the violation and the seed. */
    public static Map<String, Long> runSeed(long seed) {
        return runModified(seed, _ -> {});
    }

    /** Like {@link #runSeed}, with committees of 30 to 64 operators. */
    public static Map<String, Long> runWideSeed(long seed) {
        return runScenario(seed, NetworkScenario::drawWide, _ -> {});
    }

    /** Like {@link #runSeed}, with a further merchant whose taps are holds. */
    public static Map<String, Long> runHoldSeed(long seed) {
        return runModified(seed, testbed -> testbed.hasHotel = true);
    }

    /** Like {@link #runSeed}, with mints and redemptions. */
    public static Map<String, Long> runBankSeed(long seed) {
        return runModified(seed, testbed -> testbed.hasBank = true);
    }

    /** Like {@link #runSeed}, with a largest lock. */
    public static Map<String, Long> runLockLimitSeed(long seed) {
        return runModified(seed, testbed -> testbed.hasLockLimit = true);
    }

    /** Like {@link #runHoldSeed}, with shoppers that are recovered and frozen, and fewer than 2k - n colluders. */
    public static Map<String, Long> runOwnerSeed(long seed) {
        return runScenario(seed, random -> NetworkScenario.draw(random).limitColluders(), testbed -> {
            testbed.hasHotel = true;
            testbed.hasSupportDesk = true;
        });
    }

    /** Like {@link #runSeed}, but first lets {@code modification} add observers or defects. */
    public static Map<String, Long> runModified(long seed, Consumer<Testbed> modification) {
        return runScenario(seed, NetworkScenario::draw, modification);
    }

    static Map<String, Long> runScenario(
            long seed, Function<RandomGenerator, NetworkScenario> scenarioSource, Consumer<Testbed> modification) {
        NetworkSimulation run = new NetworkSimulation(new Testbed(seed, scenarioSource));
        modification.accept(run.testbed);
        try {
            run.runPhases();
        } catch (AssertionError failure) {
            throw new AssertionError(
                    "%s%n    in %s%n    after the faults (time_ms:kind:host) %s"
                            .formatted(failure.getMessage(), run.testbed.scenario, run.testbed.faultHistory),
                    failure);
        }
        return run.testbed.counters.toMap();
    }

    private void runPhases() {
        if (testbed.hasHotel) {
            hotel = new Hotel(testbed, votes, merchants.size(), returns::addFailedTap);
        }
        bank = testbed.hasBank ? new BankIntegration(testbed, blockingLedger) : null;
        SupportDesk desk = testbed.hasSupportDesk
                ? new SupportDesk(testbed, blockingLedger, votes, receipts, shoppers.size())
                : null;
        testbed.supportDesk = desk;
        servers.start();
        fundAccounts();
        if (desk != null) {
            desk.fundOwners();
        }
        long firstFundedHeight = receipts.getSealedHeight();
        var lockLimit = new LockLimitCheck(testbed, blockingLedger);
        if (testbed.hasLockLimit) {
            lockLimit.setLimit();
        }
        if (desk != null) {
            desk.startTraffic(
                    shoppers,
                    Stream.concat(checkouts.stream(), Stream.ofNullable(hotel).map(present -> present.checkout))
                            .toList());
        }
        runTraffic();
        checkRecovery();
        if (desk != null) {
            desk.finishOrders();
        }
        respendSettledCoins();
        if (testbed.areFaultsSequential) {
            // Such a run is about the deadlines for evidence, and a later phase stops all watchtowers.
            testbed.simulation.runFor(EvidenceMonitor.EVIDENCE_DEADLINE);
            return;
        }
        checkReserves();
        checkRevocation();
        if (acceptances.hasStoredConviction()) {
            new RestartCheck(testbed, cheaterWallet, directTerminals.getFirst()).offerPaymentsToRestartedGateway();
            awaitIdleTerminals();
        }
        if (hotel != null) {
            hotel.checkHolds(blockingLedger);
        }
        if (desk != null) {
            desk.checkFunds();
        }
        testbed.awaitMatch(RECOVERY_TIMEOUT, servers::describeUnreadyNodes);
        new KeyRevocationCheck(testbed, blockingLedger, acceptances, cheaterWallet, directTerminals.getFirst())
                .offerPaymentsAfterRevocation();
        awaitIdleTerminals();
        audit.checkFunds(listAllMerchants(), shoppers, cheaterWallet);
        if (bank != null) {
            bank.checkSupply();
        }
        audit.checkBatches(firstFundedHeight, bank == null ? _ -> 0 : bank::sumChanges);
        if (testbed.hasLockLimit) {
            lockLimit.checkLocks();
        }
        new PolicyCheck(testbed, blockingLedger).closeCommittees();
        testbed.counters.add("events", testbed.simulation.getEventCount());
        testbed.counters.add("simulated_seconds", testbed.simulation.getNowNanos() / 1_000_000_000);
        testbed.counters.add("trace_checksum", testbed.simulation.getTraceHash() >>> 40);
    }

    private void fundAccounts() {
        blockingLedger.submitOperation(acquirer.createRegistration(), testbed.issuerKey);
        for (Merchant merchant : listAllMerchants()) {
            blockingLedger.submitOperation(new Operation.RegisterReversalKey(getReversalKey()), merchant.key);
        }
        for (PublicKey colluder : testbed.listColluders()) {
            long bond = testbed.scenario.settings().hasSmallBonds()
                    ? testbed.random.nextLong(1, MAX_SMALL_BOND)
                    : AMPLE_BOND;
            blockingLedger.issueFunds(testbed.issuerKey.getPublicKey(), bond);
            blockingLedger.submitOperation(new Operation.PostBond(colluder, bond), testbed.issuerKey);
        }
        shoppers.forEach(shopper -> blockingLedger.issueFunds(shopper.getKey(), Shopper.INITIAL_FUNDS));
        // In some runs the first shopper locks its funds only during the faults.
        List<Shopper> fundedShoppers = shoppers.subList(testbed.random.nextInt(4) == 0 ? 1 : 0, shoppers.size());
        testbed.awaitMatch(RECOVERY_TIMEOUT, () -> {
            fundedShoppers.forEach(Shopper::synchronizeWallets);
            return fundedShoppers.stream().allMatch(Shopper::hasLockedFunds)
                    ? null
                    : "liveness: a wallet does not lock its funds";
        });
        blockingLedger.issueFunds(cheaterWallet.getKey(), CheaterWallet.INITIAL_FUNDS);
        cheaterWallet.fundLocks(blockingLedger);
    }

    private void runTraffic() {
        Runnable startTap = () -> testbed.drawElement(shoppers).payAt(testbed.drawElement(checkouts));
        new FaultInjector(testbed, servers, startTap).start();
        returns.start();
        new RequestFuzzer(testbed).start();
        testbed.directory.operators().stream()
                .filter(operator -> testbed.hasOperatorFuzzer && testbed.isDishonest(operator.key()))
                .forEach(colluder -> new OperatorFuzzer(testbed, colluder).start());
        cheater.start();
        if (bank != null) {
            bank.startTraffic();
        }
        if (hotel != null) {
            hotel.startTraffic(shoppers);
        }
        testbed.repeatDuringTraffic(2_000, () -> directTerminals.getFirst().payInvoiceTwice(cheaterWallet));
        testbed.repeatDuringTraffic(150, startTap);
        testbed.repeatDuringTraffic(
                1_500, () -> testbed.drawElement(directTerminals).repeatAcceptedPayment(votes));
        testbed.repeatDuringTraffic(
                1_000, () -> testbed.drawElement(shoppers).payAt(testbed.drawElement(directTerminals)));
        testbed.repeatDuringTraffic(
                3_000, () -> testbed.drawElement(directTerminals).replayIntoReversal());
        testbed.repeatDuringTraffic(3_000, () -> testbed.drawElement(shoppers).sendTo(testbed.drawElement(shoppers)));
        testbed.repeatDuringTraffic(1_500, () -> testbed.drawElement(merchants).refundRandomSale());
        testbed.repeatDuringTraffic(1_000, () -> testbed.drawElement(merchants).withdrawBalance());
        testbed.repeatDuringTraffic(10_000, () -> testbed.drawElement(merchants).tryChangeAcquirer());
        if (!testbed.scenario.faults().isEmpty() && testbed.random.nextBoolean()) {
            testbed.repeatDuringTraffic(10_000, acquirer::replaceKey);
        }
        testbed.simulation.runFor(Duration.ofMillis(NetworkScenario.TRAFFIC_MILLIS));
        testbed.simulation.runUntil(() -> !testbed.faultHistory.hasActiveFault(), Audit.SETTLEMENT_TIMEOUT);
    }

    private void checkRecovery() {
        testbed.awaitMatch(RECOVERY_TIMEOUT, servers::describeUnreadyNodes);
        returns.recordRecovery();
        awaitIdleTerminals();
        returns.awaitDeadlines();
    }

    /** Runs once the guarantors have had the time to learn every settled spend, whatever happened to them before. */
    private void respendSettledCoins() {
        testbed.simulation.runUntil(
                () -> testbed.faultHistory.isHealthySince(testbed.simulation.getNowNanos()), Audit.SETTLEMENT_TIMEOUT);
        cheater.respendSettledCoins(6);
        testbed.simulation.runFor(Duration.ofSeconds(1));
        for (int count = 0; count < 10; count++) {
            cheater.probeRecentSlot();
        }
    }

    private void checkReserves() {
        List<ReserveCheck> checks = merchants.stream()
                .map(merchant -> new ReserveCheck(testbed, blockingLedger, merchant))
                .toList();
        if (testbed.scenario.operators().hasHonestQuorum(0)) {
            checks.getFirst().refundInsideWindow(sellUntilAccepted());
        }
        DirectTerminal terminal = directTerminals.getFirst();
        Payment payment = submitSmallPayment(terminal);
        checks.getFirst().refundAfterWindow();
        terminal.reversePayment(payment, _ -> {});
        awaitIdleTerminals();
        returns.awaitDeadlines();
        blockingLedger.awaitBatches(2);
        checks.forEach(ReserveCheck::checkAccount);
        checks.forEach(ReserveCheck::returnWithdrawals);
    }

    /** A tap fails, its reversal meets a revoked key, and the merchant withdraws before the rotation. */
    private void checkRevocation() {
        DirectTerminal terminal = directTerminals.getLast();
        Payment payment = submitSmallPayment(terminal);
        var check = new ReserveCheck(testbed, blockingLedger, merchants.getLast());
        check.withdrawAfterRevocation(acquirer, payment.spend());
        terminal.reversePayment(payment, _ -> {});
        testbed.simulation.awaitCompletion(acquirer::rotateKey);
        awaitIdleTerminals();
        returns.awaitDeadlines();
        blockingLedger.awaitBatches(2);
        check.returnWithdrawals();
    }

    private Payment submitSmallPayment(DirectTerminal terminal) {
        Payment payment = cheaterWallet.signPayment(
                List.of(cheaterWallet.allocateCoins(cheaterWallet.getLastingLock(), 1)), terminal.createInvoice(1));
        terminal.submitPayment(testbed.listGateways().getFirst(), payment, _ -> {});
        return payment;
    }

    private Sale sellUntilAccepted() {
        Merchant merchant = merchants.getFirst();
        int earlierCount = merchant.sales.size();
        testbed.awaitMatch(Audit.SETTLEMENT_TIMEOUT, () -> {
            if (merchant.sales.size() > earlierCount && merchant.sales.getLast().state == Sale.State.ACCEPTED) {
                return null;
            }
            testbed.drawElement(shoppers).payAt(checkouts.getFirst());
            return "liveness: no payment is accepted after the faults; " + testbed.counters.toMap();
        });
        return merchant.sales.getLast();
    }

    private void awaitIdleTerminals() {
        testbed.awaitMatch(
                RECOVERY_TIMEOUT,
                () -> Stream.concat(checkouts.stream(), directTerminals.stream())
                                        .allMatch(PointOfSale::isIdle)
                                && merchants.stream().allMatch(Merchant::isIdle)
                                && (hotel == null || hotel.checkout.isIdle())
                        ? null
                        : "liveness: a reversal has no final answer");
    }

    private List<Merchant> listAllMerchants() {
        return Stream.concat(merchants.stream(), Stream.ofNullable(hotel).map(present -> present.merchant))
                .toList();
    }

    private PublicKey getReversalKey() {
        return testbed.acquirerSecrets.reversalKey().getPublicKey();
    }
}
