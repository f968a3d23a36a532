package org.signonce.simulator.lanes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.gateway.lane.LaneMethods;
import org.signonce.gateway.lane.LaneMethods.ForwardedPayment;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

/** Taps in three sites. A tenth go to any near gateway, as those of HTTP terminals do, and one in 500 is aborted and reversed. */
final class LaneTraffic {
    private static final int WALLETS_PER_SHARD = 200;
    private static final int TERMINALS_PER_SITE = 40;
    private static final double HTTP_SHARE = 0.1;
    private static final double ABORT_RATIO = 0.002;
    private static final Duration TAP_TIMEOUT = Duration.ofMillis(300);
    private static final Duration REVERSAL_TIMEOUT = Duration.ofSeconds(3);

    private final LaneNetwork network;
    private final Simulation simulation;
    private final NetworkId networkId;
    private final RandomGenerator random;
    private final boolean usesLanes;
    private final SigningKey merchant;
    private final LedgerClient ledger;
    private final List<Wallet> wallets = new ArrayList<>();
    private final List<Terminal> terminals = new ArrayList<>();
    private long nextOffset;
    private int attemptedCount;
    private int acceptedCount;

    private record Wallet(SigningKey key, ProvenLock lock) {}

    private record Terminal(
            Environment environment, TerminalHost host, GatewayCredential credential, List<Endpoint> nearGateways) {}

    /** Unless {@code usesLanes}, each tap goes to any near gateway, which serves it. */
    LaneTraffic(LaneNetwork network, boolean usesLanes) {
        this.network = network;
        this.simulation = network.simulation;
        this.networkId = network.keys.networkId;
        this.random = simulation.getRandom();
        this.usesLanes = usesLanes;
        this.merchant = network.keys.createKey();
        this.ledger = new LedgerClient(simulation.addClientMachine("issuer").boot(), network.directory);
        submitOperation(
                new Operation.RegisterReversalKey(network.secrets.reversalKey().getPublicKey()), merchant);
        fundWallets();
        for (int index = 0; index < TERMINALS_PER_SITE * LaneNetwork.SITE_COUNT; index++) {
            terminals.add(connectTerminal(index));
        }
    }

    void runTaps(int ratePerSecond, Duration duration) {
        for (long count = 0; count < ratePerSecond * duration.toMillis() / 1_000; count++) {
            simulation.schedule(Duration.ofNanos(random.nextLong(duration.toNanos())), this::startTap);
        }
        simulation.runFor(duration);
    }

    /** Waits for the open taps. Aborted ones do not count. */
    double measureSuccessRatio() {
        simulation.runFor(TAP_TIMEOUT);
        return (double) acceptedCount / attemptedCount;
    }

    private void fundWallets() {
        SigningKey issuer = network.keys.issuerKey;
        submitOperation(new Operation.Issue(issuer.getPublicKey(), 1L << 50), issuer);
        simulation.runFor(LaneNetwork.BATCH_INTERVAL.multipliedBy(2));
        long fallbackMillis = simulation.getWallMillis() + Duration.ofDays(7).toMillis();
        List<SigningKey> owners = Stream.generate(network.keys::createKey)
                .limit((long) WALLETS_PER_SHARD * network.shape.shardCount())
                .toList();
        List<Lock> locks = owners.stream()
                .map(owner -> new LockOrder(new LockTerms(owner.getPublicKey(), 0, fallbackMillis), 1L << 30))
                .gather(Gatherers.windowFixed(Operation.FundLocks.MAX_LOCKS))
                .flatMap(orders ->
                        submitOperation(new Operation.FundLocks(orders), issuer).getFundedLocks(networkId).stream())
                .toList();
        simulation.runFor(LaneNetwork.BATCH_INTERVAL.multipliedBy(4));
        for (int index = 0; index < owners.size(); index++) {
            SigningKey owner = owners.get(index);
            Lock lock = locks.get(index);
            ledger.getLock(0, owner.getPublicKey(), lock.computeId(networkId), result -> {
                LockStatus status = result.getOrThrow();
                wallets.add(new Wallet(owner, new ProvenLock(status.lock(), status.proof())));
            });
        }
        simulation.runUntil(() -> wallets.size() == owners.size(), Duration.ofMinutes(1));
    }

    private SignedOperation submitOperation(Operation operation, SigningKey signer) {
        SignedOperation signed = ledger.signOperation(operation, signer);
        CallResult<Decision> result = simulation.await(callback -> ledger.submitOperation(signed, callback));
        assertThat(result.getOrThrow().outcome().isRefusal()).isFalse();
        return signed;
    }

    /** The machine is of the acquirer's organization, so that it can make any gateway serve a payment. */
    private Terminal connectTerminal(int index) {
        var endpoint = new Endpoint("acquirer", "terminal-0-" + index, 1);
        Environment environment = simulation.addMachine(endpoint).boot();
        GatewayCredential credential = new TokenAuthority(network.secrets.tokenSecret())
                .issueTerminalCredential(merchant.getPublicKey(), index);
        TerminalHost host = TerminalHost.open(
                environment, network.directory, TerminalConfig.DEFAULT, (_, _) -> credential, TerminalObserver.NONE);
        host.connect(_ -> {});
        List<Endpoint> nearGateways = network.listGateways().stream()
                .filter(gateway -> LaneNetwork.findSite(gateway) == LaneNetwork.findSite(endpoint))
                .toList();
        return new Terminal(environment, host, credential, nearGateways);
    }

    private void startTap() {
        Terminal terminal = drawElement(terminals);
        boolean isAborted = random.nextDouble() < ABORT_RATIO;
        attemptedCount += isAborted ? 0 : 1;
        if (usesLanes && random.nextDouble() >= HTTP_SHARE) {
            Tap tap = terminal.host.beginTap(terminal.credential, 1);
            terminal.host.submit(
                    tap,
                    signPayment(tap.getInvoice().paymentId()),
                    TAP_TIMEOUT,
                    result -> countTap(result.isAccepted()));
            if (isAborted) {
                terminal.host.abort(tap);
            }
            return;
        }
        Payment payment = signPayment(PaymentId.createRandom(terminal.credential.terminalId(), random));
        Endpoint gateway = drawElement(terminal.nearGateways);
        if (isAborted) {
            var reversal = NamedReversal.ofCheckedSpend(new ReversalRequest(terminal.credential, payment), true);
            terminal.environment
                    .getNetwork()
                    .call(
                            gateway,
                            usesLanes ? GatewayMethods.REVERSE_PAYMENTS : LaneMethods.FORWARD_REVERSALS,
                            List.of(reversal),
                            REVERSAL_TIMEOUT,
                            _ -> {});
        } else {
            var request = PaymentRequest.ofTerminal(terminal.credential, payment, 1, (int) TAP_TIMEOUT.toMillis());
            submitPayment(terminal.environment, gateway, request, outcome -> countTap(outcome.isAccepted()));
        }
    }

    private void submitPayment(
            Environment environment, Endpoint gateway, PaymentRequest request, Consumer<PaymentOutcome> callback) {
        if (usesLanes) {
            new GatewayClient(environment)
                    .submitPayments(gateway, List.of(request), (_, outcome) -> callback.accept(outcome));
            return;
        }
        var forwards = List.of(new ForwardedPayment(request, 0, 0));
        environment.getNetwork().call(gateway, LaneMethods.FORWARD_PAYMENTS, forwards, TAP_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<LaneMethods.ForwardReply>(var reply)) {
                callback.accept(reply.outcomes().getFirst());
            }
        });
    }

    private void countTap(boolean isAccepted) {
        acceptedCount += isAccepted ? 1 : 0;
    }

    private Payment signPayment(PaymentId paymentId) {
        Wallet wallet = drawElement(wallets);
        var spend = new Spend(
                networkId,
                wallet.key.getPublicKey(),
                0,
                List.of(new Input(wallet.lock.lock().computeId(networkId), nextOffset++, 1)),
                new Payee.Account(merchant.getPublicKey()),
                paymentId);
        return new Payment(spend.sign(wallet.key), List.of(wallet.lock));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
