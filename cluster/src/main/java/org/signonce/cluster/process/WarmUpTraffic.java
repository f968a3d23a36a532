package org.signonce.cluster.process;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.AdvisedPayments;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.gateway.WeightedOutcomes;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.production.ClientNetwork;
import org.signonce.runtime.production.NettyChannels;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.Pem;

/** Sends payments through a {@link WarmUpNetwork}, one round at a time. Not for the event loop. */
final class WarmUpTraffic {
    private static final int TIMEOUT_MILLIS = 2_000;
    private static final Duration TIMEOUT = Duration.ofMillis(TIMEOUT_MILLIS);
    private static final int ROUNDS_PER_LARGE_BATCH = 64;

    /** Each round has one tap over HTTP. Every so many rounds, a tap fails and is reversed, and a terminal reconnects. */
    private static final int ROUNDS_PER_FAILURE = 2;

    /** The timeout of the taps that meet a fault. The gateways' rules for an overload apply only to so short a one. */
    private static final int DEADLINE_MILLIS = 300;

    private static final long OPEN_LOOP_INTERVAL_MILLIS = 10;
    private static final int OPEN_LOOP_TAPS_PER_GATEWAY = 3;

    /** In one of so many intervals, a tap over HTTP is sent and reversed. A connection serves one request at a time. */
    private static final int HTTP_INTERVAL_COUNT = 5;

    /** Bounds the backlog on a machine that cannot carry the open loop's rate. */
    private static final int MAX_OPEN_TAPS = 400;

    private final WarmUpNetwork network;
    private final ProductionEnvironment environment;
    private final LedgerClient ledger;
    private final GuarantorClient guarantors;
    private final GatewayClient gateways;
    private final WarmUpWallets wallets;
    private final SigningKey merchantKey;
    private final GatewayCredential terminal;
    private final Map<NodeSpec, Channel> httpChannels = new HashMap<>();
    private final SslContext tlsContext;
    private int roundCount;
    private int openTapCount;

    WarmUpTraffic(WarmUpNetwork network) throws SSLException {
        this.tlsContext = SslContextBuilder.forClient()
                .trustManager(Pem.parseCertificate(Objects.requireNonNull(
                        network.getDirectory().getCaCertificates().get(Deployment.ACQUIRER_ORGANIZATION))))
                .endpointIdentificationAlgorithm(null)
                .build();
        this.network = network;
        this.environment = network.createClientEnvironment();
        this.ledger = new LedgerClient(environment, network.getDirectory());
        this.guarantors = new GuarantorClient(environment, network.getDirectory());
        this.gateways = new GatewayClient(environment, TIMEOUT_MILLIS);
        this.wallets = new WarmUpWallets(network, ledger);
        this.merchantKey = SigningKey.generate(environment.getRandom());
        this.terminal = new TokenAuthority(network.getDeployment().readTokenSecret())
                .issueTerminalCredential(merchantKey.getPublicKey(), 1);
    }

    /** Creates the locks and the merchant on the ledger, which must be running. */
    void registerParties() {
        List<SignedOperation> operations = new ArrayList<>(wallets.getFunding());
        operations.add(ledger.signOperation(
                new Operation.RegisterReversalKey(
                        network.getDeployment().readReversalKey().getPublicKey()),
                merchantKey));
        for (SignedOperation operation : operations) {
            Decision decision = environment
                    .<CallResult<Decision>>await(callback -> ledger.submitOperation(operation, callback))
                    .getOrThrow();
            if (decision.outcome().isRefusal()) {
                throw new IllegalStateException("the warm-up ledger refused an operation: " + decision.outcome());
            }
        }
    }

    /** Asks the first operator for one batch of votes, and returns how many it gave. */
    int requestVotes(int roundSize) {
        int paymentCount = ++roundCount % ROUNDS_PER_LARGE_BATCH == 0 ? VoteRequest.MAX_PAYMENTS : roundSize;
        if (roundCount % ROUNDS_PER_FAILURE == 0) {
            environment.runOnLoop(this::openAndDropConnection);
        }
        return environment.<Integer>await(callback -> {
            var round = new Round(paymentCount, callback);
            guarantors.requestVotes(
                    network.getDirectory().operators().getFirst().key(),
                    Stream.generate(() -> wallets.signPayment(terminal))
                            .limit(paymentCount)
                            .toList(),
                    TIMEOUT,
                    outcomes -> outcomes.forEach(outcome -> round.countAnswer(outcome instanceof VoteOutcome.Voted)));
        });
    }

    /** Makes a guarantor handshake, and lose a connection with an open request, as at the restart of a gateway. */
    private void openAndDropConnection() {
        Endpoint guarantor =
                network.getDeployment().listNodes(Role.GUARANTOR, 0).getFirst().toEndpoint();
        ClientNetwork client = environment.createClientNetwork();
        client.getNetwork().call(guarantor, GuarantorMethods.GET_FEATURE_LEVEL, Empty.INSTANCE, TIMEOUT, _ -> {
            client.getNetwork().call(guarantor, GuarantorMethods.GET_FEATURE_LEVEL, Empty.INSTANCE, TIMEOUT, _ -> {});
            environment.schedule(Duration.ZERO, client::closeConnections);
        });
    }

    /** Sends taps to every gateway, one per request, and returns how many were accepted. */
    int submitTaps(int roundSize) {
        List<NodeSpec> nodes = network.getDeployment().listNodes(Role.GATEWAY);
        reconnectHttp(nodes);
        boolean hasFailure = ++roundCount % ROUNDS_PER_FAILURE == 0;
        if (hasFailure) {
            Channel channel = connectHttp(nodes.getFirst());
            environment.runOnLoop(() -> postTap(channel, 1, "close"));
        }
        return environment.<Integer>await(callback -> {
            var round = new Round(nodes.size() * roundSize, callback);
            for (NodeSpec node : nodes) {
                if (hasFailure) {
                    environment.getNetwork().closeIdleConnection(node.toEndpoint());
                    environment
                            .getNetwork()
                            .call(
                                    node.toEndpoint(),
                                    GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE,
                                    new AdvisedPayments(List.of(), AdvisedOutcomes.ADMIT_ALL),
                                    TIMEOUT,
                                    _ -> {});
                }
                postTap(Objects.requireNonNull(httpChannels.get(node)), TIMEOUT_MILLIS, "keep-alive");
                for (int index = 0; index < roundSize; index++) {
                    submitTap(
                            node.toEndpoint(),
                            wallets.signPayment(terminal),
                            hasFailure && index == 0 ? 1 : TIMEOUT_MILLIS,
                            round::countAnswer);
                }
            }
        });
    }

    /** Sends taps for {@code duration} without waiting for their answers, so that they queue behind a fault. Some are hedged. */
    void submitTapsInOpenLoop(Duration duration) throws InterruptedException {
        List<NodeSpec> nodes = network.getDeployment().listNodes(Role.GATEWAY);
        for (long endNanos = System.nanoTime() + duration.toNanos(); System.nanoTime() - endNanos < 0; ) {
            reconnectHttp(nodes);
            environment.runOnLoop(() -> {
                for (int index = 0; index < nodes.size() && openTapCount < MAX_OPEN_TAPS; index++) {
                    submitOpenTaps(nodes.get(index), nodes.get((index + 1) % nodes.size()));
                }
            });
            Thread.sleep(OPEN_LOOP_INTERVAL_MILLIS);
        }
    }

    private void submitOpenTaps(NodeSpec gateway, NodeSpec standby) {
        for (int index = 0; index < OPEN_LOOP_TAPS_PER_GATEWAY; index++) {
            Payment payment = wallets.signPayment(terminal);
            openTapCount++;
            submitTap(gateway.toEndpoint(), payment, DEADLINE_MILLIS, _ -> openTapCount--);
            if (index == 0) {
                submitTap(standby.toEndpoint(), payment, DEADLINE_MILLIS / 2, _ -> {});
            }
        }
        Channel channel = Objects.requireNonNull(httpChannels.get(gateway));
        if (environment.getRandom().nextInt(HTTP_INTERVAL_COUNT) == 0) {
            post(channel, "/v1/reversals", postTap(channel, DEADLINE_MILLIS, "keep-alive"), "", "keep-alive");
        }
    }

    private void reconnectHttp(List<NodeSpec> nodes) {
        nodes.forEach(node -> httpChannels.compute(
                node, (_, channel) -> channel != null && channel.isOpen() ? channel : connectHttp(node)));
    }

    private void submitTap(Endpoint gateway, Payment payment, int timeoutMillis, Consumer<Boolean> callback) {
        var request =
                PaymentRequest.ofTerminal(terminal, payment, payment.spend().amount(), timeoutMillis);
        gateways.submitPaymentsWithAdvice(gateway, List.of(request), new AdviceSink(), (_, outcome) -> {
            if (!outcome.isAccepted()) {
                var reversal = NamedReversal.ofCheckedSpend(
                        new ReversalRequest(terminal, payment), /* awaitsFinality= */ false);
                gateways.reverseTaps(gateway, List.of(reversal), TIMEOUT, (_, _) -> {});
            }
            callback.accept(outcome.isAccepted());
        });
    }

    /** The end of the pipeline discards the responses. The channel is closed if the gateway is down. */
    private Channel connectHttp(NodeSpec gateway) {
        Channel channel = NettyChannels.createClientChannel();
        channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
        environment.getEventLoopGroup().register(channel).syncUninterruptibly();
        return channel.connect(new InetSocketAddress(gateway.host(), gateway.servicePort()))
                .awaitUninterruptibly()
                .channel();
    }

    private Payment postTap(Channel channel, int timeoutMillis, String connectionOption) {
        Payment payment = wallets.signPayment(terminal);
        String extraFields = ",\"amount\":" + payment.spend().amount() + ",\"timeout_millis\":" + timeoutMillis;
        post(channel, "/v1/payments", payment, extraFields, connectionOption);
        return payment;
    }

    private void post(Channel channel, String path, Payment payment, String extraFields, String connectionOption) {
        String body = "{\"payment\":\"" + HexFormat.of().formatHex(payment.encode()) + "\",\"payment_id\":\""
                + payment.spend().paymentId() + "\"" + extraFields + "}";
        String request = "POST " + path + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + terminal.toApiKey()
                + "\r\nConnection: " + connectionOption + "\r\nContent-Type: application/json\r\nContent-Length: "
                + body.length() + "\r\n\r\n" + body;
        if (channel.isWritable()) {
            var _ = channel.writeAndFlush(Unpooled.copiedBuffer(request, StandardCharsets.US_ASCII));
        }
    }

    /** Counts the answers of one round, and reports the successes after the last. */
    private static final class Round {
        private final Consumer<Integer> callback;
        private int unansweredCount;
        private int successCount;

        Round(int requestCount, Consumer<Integer> callback) {
            this.unansweredCount = requestCount;
            this.callback = callback;
        }

        void countAnswer(boolean isSuccess) {
            successCount += isSuccess ? 1 : 0;
            if (--unansweredCount == 0) {
                callback.accept(successCount);
            }
        }
    }

    /** Asks for advice and weights, as an SDK terminal does, and discards them. */
    private static final class AdviceSink implements GatewayClient.AdviceFollower {
        @Override
        public int getAdmitPercent() {
            return AdvisedOutcomes.ADMIT_ALL;
        }

        @Override
        public void recordAdvice(int admitPercent) {}

        @Override
        public Consumer<WeightedOutcomes> findWeightListener() {
            return _ -> {};
        }
    }
}
