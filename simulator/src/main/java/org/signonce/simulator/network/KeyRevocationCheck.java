package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Revokes an honest operator's voting key while a gateway is unable to learn of it, and then offers that gateway payments whose quorum
 * needs the key. The {@link AcceptanceMonitor} judges the answers.
 */
record KeyRevocationCheck(
        Testbed testbed,
        BlockingLedger ledger,
        AcceptanceMonitor monitor,
        CheaterWallet wallet,
        DirectTerminal terminal) {
    private static final int ROUND_COUNT = 6;
    private static final long PRICE = 50;

    private enum GatewayFault {
        NONE,
        PAUSED,
        ISOLATED,
        STOPPED,
        DISK_LOST
    }

    void offerPaymentsAfterRevocation() {
        List<PublicKey> members = wallet.shuffleMembers();
        int spareCount = members.size() - testbed.scenario.operators().threshold();
        if (spareCount == 0
                || spareCount >= members.size() - testbed.scenario.operators().colluderCount()) {
            return;
        }
        PublicKey operator = members.getLast();
        SigningKey identityKey = SigningKey.generate(testbed.random);
        ledger.submitOperation(
                new Operation.RegisterOperatorIdentity(operator, identityKey.getPublicKey()), testbed.issuerKey);
        List<Payment> payments = createPayments(members.subList(members.size() - 1 - spareCount, members.size() - 1));

        Host gateway = testbed.drawElement(testbed.listHosts(testbed.listGateways()::contains));
        testbed.faultHistory.beginFault();
        Runnable repair = injectFault(testbed.drawElement(List.of(GatewayFault.values())), gateway);
        ledger.submitOperation(new Operation.RevokeVotingKey(operator), identityKey);
        monitor.recordRevocation(operator);
        testbed.simulation.runFor(AcceptanceMonitor.PROPAGATION_DEADLINE);
        repair.run();
        Endpoint endpoint = gateway.machine.getEndpoint();
        for (Payment payment : payments) {
            PaymentOutcome outcome =
                    testbed.simulation.await(callback -> terminal.submitPayment(endpoint, payment, callback));
            testbed.counters.increment("after_key_revocation", outcome.status());
            testbed.simulation.runFor(testbed.drawDelay(300));
        }
        testbed.faultHistory.endFault();
        payments.forEach(payment -> terminal.reversePayment(payment, _ -> {}));
    }

    /** {@code blockedOperators} record another spend of every second payment. The others show whether the gateway accepts anything. */
    private List<Payment> createPayments(List<PublicKey> blockedOperators) {
        List<Payment> payments = new ArrayList<>();
        for (int round = 0; round < ROUND_COUNT; round++) {
            CheaterWallet.Coins coins = wallet.allocateCoins(wallet.getLastingLock(), PRICE);
            if (round % 2 == 0) {
                wallet.collectVotes(wallet.signPayment(coins, wallet.getKey()), blockedOperators, _ -> {});
            }
            payments.add(wallet.signPayment(List.of(coins), terminal.createInvoice(PRICE)));
        }
        testbed.simulation.runFor(Duration.ofMillis(200));
        return payments;
    }

    /** Returns the action that ends the fault. */
    private Runnable injectFault(GatewayFault fault, Host gateway) {
        return switch (fault) {
            case NONE -> () -> {};
            case PAUSED -> {
                gateway.machine.pause();
                yield gateway.machine::resume;
            }
            case ISOLATED -> {
                testbed.simulation.getNetwork().isolate(List.of(gateway.machine.getEndpoint()));
                yield testbed.simulation.getNetwork()::heal;
            }
            case STOPPED, DISK_LOST -> {
                gateway.beginOutage();
                gateway.machine.losePower();
                if (fault == GatewayFault.DISK_LOST) {
                    gateway.machine.replaceDisk(
                            Objects.requireNonNull(gateway.replacementDisk).copyDurable());
                }
                yield gateway::endOutage;
            }
        };
    }
}
