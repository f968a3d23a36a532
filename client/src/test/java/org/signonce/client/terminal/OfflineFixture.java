package org.signonce.client.terminal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** One terminal with offline limits, and scripted gateways that serve its policy and its collections. */
final class OfflineFixture {
    static final Duration CONSENT = Duration.ofHours(12);

    final TestNetwork keys;
    final Simulation simulation;
    final ScriptedGateways gateways;
    final SimulatedMachine machine;
    final GatewayCredential credential;
    final List<OfflinePolicy.Denial> denials = new ArrayList<>();
    final SigningKey owner;
    final ProvenLock lock;
    List<Integer> committeeIds = List.of(0);
    Function<OfflinePayment, DeferredOutcome> collector = _ -> DeferredOutcome.ofPending(RefusalCode.OVERLOADED);

    @Nullable
    ErrorCode policyError;

    OfflineLimits limits;
    TerminalHost host;
    long nextOffset;
    private Cancellable outage = Cancellable.NONE;

    OfflineFixture(long seed, OfflineLimits limits) {
        this.limits = limits;
        keys = new TestNetwork(seed);
        owner = keys.createKey();
        lock = keys.createLock(owner, 100_000_000);
        credential = new GatewayCredential(keys.issuerKey.getPublicKey(), 7, Hash.ZERO);
        simulation = new Simulation(seed, keys.networkId);
        gateways = new ScriptedGateways(simulation, ScriptedGateways.ENDPOINTS);
        for (Endpoint endpoint : ScriptedGateways.ENDPOINTS) {
            Network network =
                    simulation.getMachines().get(endpoint).getEnvironment().getNetwork();
            network.register(DeferredMethods.GET_OFFLINE_POLICY, (_, request, responder) -> {
                if (policyError != null) {
                    responder.fail(policyError, "the script fails this call");
                } else {
                    responder.respond(new OfflinePolicy(
                            simulation.getWallMillis(), committeeIds, denials, request.cursor(), false));
                }
            });
            network.register(
                    DeferredMethods.COLLECT_DEFERRED_TAPS,
                    (_, request, responder) -> responder.respond(
                            request.payments().stream().map(collector).toList()));
        }
        machine = simulation.addClientMachine("gate");
        machine.setSegmentBytes(64 << 10);
        restartAfterPowerLoss();
    }

    void restartAfterPowerLoss() {
        machine.losePower();
        host = TerminalHost.openSingle(
                machine.boot(),
                ScriptedGateways.createDirectory(keys, ScriptedGateways.ENDPOINTS),
                TerminalConfig.DEFAULT.withOfflineLimits(limits),
                credential);
    }

    void cutUplink() {
        outage.cancel();
        outage = simulation.getNetwork().dropMessages(_ -> true);
    }

    void restoreUplink() {
        outage.cancel();
    }

    /** Lets the terminal read the current policy, and then cuts its uplink until it has noticed. */
    void goOffline() {
        restoreUplink();
        simulation.runFor(Duration.ofSeconds(6));
        cutUplink();
        simulation.runUntil(() -> host.getOfflineStatus().isOffline(), Duration.ofSeconds(10));
    }

    Tap beginTap(long amount) {
        return host.beginTap(credential, amount);
    }

    Payment signPayment(Invoice invoice, ProvenLock source, long offset) {
        var spend = new Spend(
                keys.networkId,
                owner.getPublicKey(),
                0,
                List.of(new Input(source.lock().computeId(keys.networkId), offset, invoice.amount())),
                new Payee.Account(invoice.merchant()),
                invoice.paymentId());
        return new Payment(spend.sign(owner), List.of(source));
    }

    /** Signs the next coins of {@link #lock}. */
    Payment signPayment(Invoice invoice) {
        nextOffset += invoice.amount();
        return signPayment(invoice, lock, nextOffset - invoice.amount());
    }

    OfflinePayment payOffline(Invoice invoice) {
        return OfflinePayment.sign(signPayment(invoice), invoice.consentEndMillis(), owner);
    }

    DeferralResult deferTap(long amount, Function<Invoice, OfflinePayment> payer) {
        Tap tap = beginTap(amount);
        OfflinePayment payment = payer.apply(tap.getInvoice());
        return simulation.await(callback -> host.defer(tap, payment, callback));
    }
}
