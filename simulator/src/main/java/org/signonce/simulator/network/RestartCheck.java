package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Restarts a gateway, perhaps with a new disk, while the ledger and the watchtowers are down, and offers it payments whose
 * quorum needs a colluder's vote. The {@link AcceptanceMonitor} judges the answers.
 */
record RestartCheck(Testbed testbed, CheaterWallet wallet, DirectTerminal terminal) {
    private static final int ROUND_COUNT = 8;
    private static final long PRICE = 50;
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(200);

    void offerPaymentsToRestartedGateway() {
        List<Host> stoppedHosts =
                testbed.listHosts(endpoint -> List.of("ledger", "watchtower").contains(endpoint.organization()));
        testbed.faultHistory.beginFault();
        for (Host host : stoppedHosts) {
            host.beginOutage();
            host.machine.kill();
        }
        Endpoint gateway = restartGateway();
        List<Payment> payments = new ArrayList<>();
        for (int round = 0; round < ROUND_COUNT; round++) {
            CheaterWallet.Coins coins = wallet.allocateCoins(wallet.getLastingLock(), PRICE);
            // Every second payment is uncontested, which shows whether the gateway accepts anything.
            if (round % 2 == 0) {
                blockHonestQuorum(coins);
            }
            testbed.simulation.runFor(ROUND_INTERVAL);
            Payment payment = wallet.signPayment(List.of(coins), terminal.createInvoice(PRICE));
            payments.add(payment);
            PaymentOutcome outcome =
                    testbed.simulation.await(callback -> terminal.submitPayment(gateway, payment, callback));
            testbed.counters.increment("after_restart", outcome.status());
        }
        stoppedHosts.forEach(Host::endOutage);
        testbed.faultHistory.endFault();
        payments.forEach(payment -> terminal.reversePayment(payment, _ -> {}));
    }

    private Endpoint restartGateway() {
        Host host = testbed.drawElement(testbed.listHosts(testbed.listGateways()::contains));
        host.machine.losePower();
        if (testbed.random.nextBoolean()) {
            host.machine.replaceDisk(
                    Objects.requireNonNull(host.replacementDisk).copyDurable());
        }
        host.startIfStopped();
        return host.machine.getEndpoint();
    }

    /** Makes all but k - 1 honest operators record another spend of {@code coins}. */
    private void blockHonestQuorum(CheaterWallet.Coins coins) {
        List<PublicKey> honestMembers = wallet.shuffleMembers().stream()
                .skip(testbed.scenario.operators().colluderCount()
                        + testbed.scenario.operators().threshold()
                        - 1L)
                .toList();
        wallet.collectVotes(wallet.signPayment(coins, wallet.getKey()), honestMembers, _ -> {});
    }
}
