package org.signonce.testkit.adversary;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.MarkRequest;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.rpc.Responder;
import org.signonce.testkit.workload.OperatorSpec;

/** The network of a real guarantor node, with the answers to vote requests altered. Only a slow one gives true statements. */
public final class DishonestNetwork implements Network {
    /** Frees the request's memory long after its caller has given up. */
    private static final Duration SILENCE = Duration.ofSeconds(10);

    private final Environment environment;
    private final Network delegate;
    private final NetworkId networkId;
    private final SigningKey operatorKey;
    private final OperatorSpec.Behavior behavior;
    private final Duration delay;

    public DishonestNetwork(
            Environment environment,
            NetworkId networkId,
            SigningKey operatorKey,
            OperatorSpec.Behavior behavior,
            Duration delay) {
        this.environment = environment;
        this.delegate = environment.getNetwork();
        this.networkId = networkId;
        this.operatorKey = operatorKey;
        this.behavior = behavior;
        this.delay = delay;
    }

    @Override
    @SuppressWarnings("unchecked") // A method's ID determines its types.
    public <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {
        delegate.register(method, (caller, request, responder) -> {
            if (method.id() == GuarantorMethods.REQUEST_STATEMENTS.id() && behavior != OperatorSpec.Behavior.SLOW) {
                if (behavior == OperatorSpec.Behavior.DENYING_VOTES) {
                    responder.respond((R) ((List<ReleaseRequest>) request)
                            .stream().map(this::denyAllSpends).toList());
                } else {
                    withholdAnswer(responder);
                }
                return;
            }
            VoteRequest voteRequest = request instanceof MarkRequest markRequest
                    ? markRequest.voteRequest()
                    : request instanceof VoteRequest plainRequest ? plainRequest : null;
            handler.handle(
                    caller,
                    request,
                    voteRequest == null
                            ? responder
                            : (Responder<R>) new AlteringResponder(voteRequest, (Responder<VoteResponse>) responder));
        });
    }

    @Override
    public <R> void call(
            Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback) {
        delegate.call(endpoint, request, timeout, callback);
    }

    @Override
    public void trustOrganization(OrganizationTrust trust) {
        delegate.trustOrganization(trust);
    }

    private StatementAnswer denyAllSpends(ReleaseRequest request) {
        return new StatementAnswer.Stated(request.listRanges().stream()
                .map(range -> Statement.sign(
                        networkId,
                        range,
                        List.of(new Statement.Entry(range.offset(), range.end(), Statement.RELEASED)),
                        operatorKey))
                .toList());
    }

    private void withholdAnswer(Responder<?> responder) {
        environment.schedule(SILENCE, () -> responder.fail(ErrorCode.UNAVAILABLE, "no answer"));
    }

    private final class AlteringResponder implements Responder<VoteResponse> {

        private final VoteRequest request;
        private final Responder<VoteResponse> responder;

        AlteringResponder(VoteRequest request, Responder<VoteResponse> responder) {
            this.request = request;
            this.responder = responder;
        }

        @Override
        public void respond(VoteResponse honest) {
            switch (behavior) {
                case SLOW -> environment.schedule(delay, () -> responder.respond(honest));
                case SILENT -> withholdAnswer(responder);
                case SILENT_ON_RACES -> omitRacedVotes(honest);
                case INVALID_VOTES -> responder.respond(corruptVotes(honest));
                case FALSE_REFUSALS ->
                    responder.respond(new VoteResponse(inventRefusals(), null, honest.routingTable()));
                case EQUIVOCATING, DENYING_VOTES -> responder.respond(signConflicts(honest));
            }
        }

        @Override
        public void fail(ErrorCode code, String message) {
            responder.fail(code, message);
        }

        @Override
        public long getArrivalNanos() {
            return responder.getArrivalNanos();
        }

        @Override
        public boolean isOpen() {
            return responder.isOpen();
        }

        /** A response must cover every payment of its request, so beside an honest payment a raced one is unavailable. */
        private void omitRacedVotes(VoteResponse honest) {
            List<Payment> payments = request.payments();
            Map<Integer, VoteRefusal> refusals = new TreeMap<>();
            for (int index = 0; index < payments.size(); index++) {
                if (payments.get(index).spend().paymentId().terminalId() == TargetTerminal.TERMINAL_ID) {
                    refusals.put(index, new VoteRefusal(index, RefusalCode.UNAVAILABLE, null));
                }
            }
            if (refusals.isEmpty()) {
                responder.respond(honest);
            } else if (refusals.size() == payments.size()) {
                withholdAnswer(responder);
            } else {
                honest.refusals().forEach(refusal -> refusals.putIfAbsent(refusal.index(), refusal));
                responder.respond(replaceRefusals(honest, List.copyOf(refusals.values())));
            }
        }

        /** Answers with random bytes, a genuine signature of another tree, or a refusal of a spend that was not sent. */
        private VoteResponse corruptVotes(VoteResponse honest) {
            RandomGenerator random = environment.getRandom();
            Hash noise = Hash.createRandom(random);
            return switch (random.nextInt(3)) {
                case 0 ->
                    new VoteResponse(List.of(), new Signature(noise, Hash.createRandom(random)), honest.routingTable());
                case 1 -> VoteResponse.sign(networkId, operatorKey, List.of(noise), List.of(), honest.routingTable());
                default ->
                    new VoteResponse(
                            List.of(new VoteRefusal(VoteRequest.MAX_PAYMENTS - 1, RefusalCode.CONFLICT, noise)),
                            null,
                            honest.routingTable());
            };
        }

        private List<VoteRefusal> inventRefusals() {
            RandomGenerator random = environment.getRandom();
            List<RefusalCode> codes = List.of(
                    RefusalCode.CONFLICT,
                    RefusalCode.INVALID_SIGNATURE,
                    RefusalCode.LOCK_EXPIRED,
                    RefusalCode.PROOF_REQUIRED,
                    RefusalCode.WRONG_SHARD);
            RefusalCode code = codes.get(random.nextInt(codes.size()));
            return IntStream.range(0, request.payments().size())
                    .mapToObj(index -> new VoteRefusal(
                            index, code, code == RefusalCode.CONFLICT ? Hash.createRandom(random) : null))
                    .toList();
        }

        private VoteResponse signConflicts(VoteResponse honest) {
            List<VoteRefusal> kept = honest.refusals().stream()
                    .filter(refusal -> refusal.code() != RefusalCode.CONFLICT && refusal.code() != RefusalCode.REVERSED)
                    .toList();
            return kept.size() == honest.refusals().size() ? honest : replaceRefusals(honest, kept);
        }

        private VoteResponse replaceRefusals(VoteResponse honest, List<VoteRefusal> refusals) {
            return VoteResponse.sign(
                    networkId,
                    operatorKey,
                    request.payments().stream().map(Payment::id).toList(),
                    refusals,
                    honest.routingTable());
        }
    }
}
