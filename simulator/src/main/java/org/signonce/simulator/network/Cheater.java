package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.simulator.network.CheaterWallet.Coins;

/**
 * An owner who signs conflicting spends, with the help of the colluders. The first equivocation convicts them, so the
 * cheater starts at a random time, or only after the faults, and until then only settles coins to respend later.
 */
final class Cheater {
    private static final long SLOT_AMOUNT = 100;
    private static final long DILUTION_AMOUNT = 5_000;
    private static final int OPENING_ATTEMPT_COUNT = 3;
    private static final int RECENT_SLOT_COUNT = 12;

    private final Testbed testbed;
    private final CheaterWallet wallet;
    private final List<PointOfSale> terminals;
    private final PublicKey accomplice;
    private final List<Coins> usedSlots = new ArrayList<>();
    private final List<Coins> settledSlots = new ArrayList<>();
    private final List<Payment> tappedPayments = new ArrayList<>();
    private boolean isCheating;

    Cheater(Testbed testbed, CheaterWallet wallet, List<PointOfSale> terminals) {
        this.testbed = testbed;
        this.wallet = wallet;
        this.terminals = terminals;
        this.accomplice = SigningKey.generate(testbed.random).getPublicKey();
    }

    void start() {
        testbed.repeatDuringTraffic(400, this::makeAttempt);
        int choice = testbed.random.nextInt(4);
        if (choice > 0) {
            testbed.simulation.schedule(
                    testbed.drawDelay(choice == 1 ? 1_000 : NetworkScenario.TRAFFIC_MILLIS), this::beginCheating);
        }
    }

    /** Pays merchants with coins that were settled at any earlier time, and asks every operator to sign them again. */
    void respendSettledCoins(int attemptCount) {
        for (int count = 0; count < attemptCount && !settledSlots.isEmpty(); count++) {
            testbed.counters.increment("respends");
            Coins slot = testbed.drawElement(settledSlots);
            payAt(testbed.drawElement(terminals), slot);
            testbed.simulation.schedule(Duration.ofMillis(200), () -> probeSlot(slot));
        }
    }

    /** Asks every operator to sign a spend that conflicts with a recent one, which reveals a lost record. */
    void probeRecentSlot() {
        int count = usedSlots.size();
        if (count > 0) {
            probeSlot(usedSlots.get(testbed.random.nextInt(Math.max(0, count - RECENT_SLOT_COUNT), count)));
        }
    }

    private void beginCheating() {
        isCheating = true;
        for (int count = 0; count < OPENING_ATTEMPT_COUNT; count++) {
            overlapPartly(wallet.allocateCoins(wallet.getLastingLock(), SLOT_AMOUNT));
            payAfterOwnCertificate(wallet.allocateCoins(wallet.getLastingLock(), SLOT_AMOUNT), 1);
        }
        diluteClaims();
        if (testbed.scenario.operators().colluderCount()
                > testbed.scenario.operators().getQuorumOverlap()) {
            certifyClaimTwice();
        }
    }

    /** Submits two certificates of one claim, each of which lacks the vote of another colluder. */
    private void certifyClaimTwice() {
        Coins coins = wallet.allocateCoins(wallet.getLastingLock(), DILUTION_AMOUNT);
        List<PublicKey> members = wallet.shuffleMembers();
        int colluderCount = testbed.scenario.operators().colluderCount();
        List<PublicKey> unusedMembers =
                members.subList(testbed.scenario.operators().threshold(), members.size());
        Payment claim = wallet.signPayment(coins, accomplice);
        certifyOwnSpend(coins, members, first -> {
            wallet.submitCertificate(first, Duration.ZERO);
            for (int skippedIndex = 0; skippedIndex < 2; skippedIndex++) {
                List<PublicKey> voters = new ArrayList<>(members.subList(0, colluderCount));
                voters.remove(skippedIndex);
                voters.addAll(unusedMembers);
                wallet.collectVotes(
                        claim,
                        voters,
                        second -> wallet.submitCertificate(
                                second, Duration.ofSeconds(1).plus(testbed.drawDelay(5_000))));
            }
        });
    }

    /** Makes one random attempt. Its spends all overlap in a slot that no earlier attempt used. */
    private void makeAttempt() {
        Coins slot = wallet.allocateCoins(wallet.drawLock(), SLOT_AMOUNT);
        switch (testbed.random.nextInt(isCheating ? 11 : 3)) {
            case 0, 1 -> payAt(testbed.drawElement(terminals), slot);
            case 2 ->
                certifyOwnSpend(drawOverlap(slot), wallet.shuffleMembers(), certificate -> {
                    wallet.submitCertificate(certificate, Duration.ZERO);
                    settledSlots.add(slot);
                });
            case 3 -> {
                testbed.counters.increment("races");
                terminals.forEach(terminal -> payAt(terminal, slot));
            }
            case 4 -> payAfterOwnCertificate(slot, 20);
            case 5 -> payAfterOwnCertificate(slot, 2 * NetworkScenario.ACCEPT_MARGIN_MILLIS);
            case 6 -> replayPayment();
            case 7 -> overlapPartly(slot);
            case 8 -> diluteClaims();
            default -> respendSettledCoins(1);
        }
        usedSlots.add(slot);
        if (isCheating) {
            probeRecentSlot();
        }
    }

    private void payAfterOwnCertificate(Coins slot, long maxWithholdingMillis) {
        certifyOwnSpend(drawOverlap(slot), wallet.shuffleMembers(), certificate -> {
            wallet.submitCertificate(certificate, testbed.drawDelay(maxWithholdingMillis));
            payAt(testbed.drawElement(terminals), slot);
        });
    }

    /** Settles the first and the last coin of {@code slot} to the cheater while a merchant accepts all of it. */
    private void overlapPartly(Coins slot) {
        List<PublicKey> members = wallet.shuffleMembers();
        certifyOwnSpend(
                new Coins(slot.lock(), slot.start(), slot.start() + 1),
                members,
                first -> certifyOwnSpend(new Coins(slot.lock(), slot.end() - 1, slot.end()), members, last -> {
                    testbed.counters.increment("partial_overlaps");
                    wallet.submitCertificate(first, Duration.ZERO);
                    wallet.submitCertificate(last, Duration.ZERO);
                    tapCoins(testbed.drawElement(terminals), List.of(slot));
                }));
    }

    /** Files a claim that is far larger than the victims' claims, if the colluders can certify a second spend. */
    private void diluteClaims() {
        Coins coins = wallet.allocateCoins(wallet.getLastingLock(), DILUTION_AMOUNT);
        List<PublicKey> members = wallet.shuffleMembers();
        int colluderCount = testbed.scenario.operators().colluderCount();
        List<PublicKey> otherMembers = Stream.concat(
                        members.stream().limit(colluderCount),
                        members.subList(colluderCount, members.size()).reversed().stream())
                .toList();
        certifyOwnSpend(
                coins,
                members,
                first -> certifyOwnSpend(coins, otherMembers, second -> {
                    testbed.counters.increment("dilutions");
                    wallet.submitCertificate(first, Duration.ZERO);
                    wallet.submitCertificate(second, Duration.ZERO);
                }));
    }

    private void probeSlot(Coins slot) {
        testbed.counters.increment("conflict_probes");
        wallet.collectVotes(
                wallet.signPayment(drawOverlap(slot), wallet.getKey()),
                wallet.shuffleMembers(),
                certificate -> wallet.submitCertificate(certificate, testbed.drawDelay(20)));
    }

    private void replayPayment() {
        if (!tappedPayments.isEmpty()) {
            Payment earlier = testbed.drawElement(tappedPayments);
            testbed.drawElement(terminals)
                    .beginTap(earlier.spend().amount(), (_, terminal) -> terminal.accept(earlier));
        }
    }

    /** Pays with coins of {@code slot}, and perhaps with the same offsets of a second lock. */
    private void payAt(PointOfSale terminal, Coins slot) {
        ProvenLock other = wallet.drawLock();
        tapCoins(
                terminal,
                other.equals(slot.lock()) || testbed.random.nextBoolean()
                        ? List.of(drawOverlap(slot))
                        : List.of(drawOverlap(slot), drawOverlap(new Coins(other, slot.start(), slot.end()))));
    }

    private void tapCoins(PointOfSale terminal, List<Coins> coins) {
        terminal.beginTap(coins.stream().mapToLong(Coins::getAmount).sum(), (invoice, reader) -> {
            Payment payment = wallet.signPayment(coins, invoice);
            tappedPayments.add(payment);
            reader.accept(payment);
        });
    }

    /** Asks the first k of {@code members} to vote for a spend to the cheater or its accomplice. */
    private void certifyOwnSpend(Coins coins, List<PublicKey> members, Consumer<Certificate> onCertified) {
        wallet.collectVotes(
                wallet.signPayment(coins, testbed.random.nextBoolean() ? wallet.getKey() : accomplice),
                members.subList(0, testbed.scenario.operators().threshold()),
                onCertified);
    }

    /** Returns a random range that contains the middle of {@code slot}. */
    private Coins drawOverlap(Coins slot) {
        long half = slot.getAmount() / 2;
        return new Coins(
                slot.lock(), slot.start() + testbed.random.nextLong(half), slot.end() - testbed.random.nextLong(half));
    }
}
