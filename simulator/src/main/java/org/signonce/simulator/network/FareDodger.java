package org.signonce.simulator.network;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.rpc.Endpoint;

/** An owner who signs consents without keeping them. */
final class FareDodger {
    private static final long LOCK_AMOUNT = 100_000;
    private static final long FARE = 50;

    enum Trick {
        /** Pays two gates, online or offline, with the same coins. They may be the same gate. */
        TWO_GATES,
        /** Settles the coins of a tap to its own account. */
        OWN_ACCOUNT,
        /** Has the coins of a tap released, which needs no second spend. */
        RELEASE
    }

    final Trick trick;

    private final Testbed testbed;
    private final SigningKey key;
    private final GatewayClient gateways;
    private final ProvenLock lock;
    private long nextOffset;

    /** Runs the simulation until the lock is confirmed. */
    FareDodger(Testbed testbed, BlockingLedger ledger, Trick trick) {
        this.testbed = testbed;
        this.trick = trick;
        key = SigningKey.generate(testbed.random);
        gateways = new GatewayClient(testbed.simulation
                .addClientMachine("dodger-" + testbed.simulation.getMachines().size())
                .boot());
        ledger.issueFunds(getKey(), LOCK_AMOUNT);
        var terms = new LockTerms(
                getKey(), 0, testbed.simulation.getWallMillis() + NetworkScenario.LONG_LOCK_LIFETIME_MILLIS);
        ledger.submitOperation(new Operation.FundLocks(List.of(new LockOrder(terms, LOCK_AMOUNT))), key);
        ledger.awaitBatches(1);
        lock = Objects.requireNonNull(ledger.listLocks(getKey()).getFirst().getProvenLock());
    }

    PublicKey getKey() {
        return key.getPublicKey();
    }

    void dodgeFare(List<SimulatedGate> gates) {
        long offset = nextOffset;
        payAt(testbed.drawElement(gates));
        Endpoint gateway = testbed.drawElement(testbed.listGateways());
        Duration timeout = Duration.ofSeconds(5);
        testbed.simulation.schedule(testbed.drawDelay(1_000), () -> {
            switch (trick) {
                case TWO_GATES -> payAt(testbed.drawElement(gates), offset);
                case OWN_ACCOUNT ->
                    gateways.submitPayments(
                            gateway,
                            List.of(PaymentRequest.ofWallet(
                                    signPayment(offset, getKey(), PaymentId.createRandom(0, testbed.random)), 5_000)),
                            (_, _) -> {});
                case RELEASE ->
                    gateways.releaseCoins(
                            gateway,
                            List.of(ReleaseOrder.sign(testbed.networkId, lock, offset, FARE, key)),
                            timeout,
                            (_, _) -> {});
            }
        });
    }

    /** Pays with coins that it has not signed before. */
    void payAt(SimulatedGate gate) {
        payAt(gate, nextOffset);
        nextOffset += FARE;
    }

    private void payAt(SimulatedGate gate, long offset) {
        gate.beginTap(FARE, (invoice, reader) -> {
            Payment payment = signPayment(offset, invoice.merchant(), invoice.paymentId());
            reader.accept(
                    invoice.isOffline() ? OfflinePayment.sign(payment, invoice.consentEndMillis(), key) : payment);
        });
    }

    private Payment signPayment(long offset, PublicKey payee, PaymentId paymentId) {
        var input = new Input(lock.lock().computeId(testbed.networkId), offset, FARE);
        var spend = new Spend(testbed.networkId, getKey(), 0, List.of(input), new Payee.Account(payee), paymentId);
        return new Payment(spend.sign(key), List.of(lock));
    }
}
