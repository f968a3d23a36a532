package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionPurpose;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.client.receiver.Receiver;
import org.signonce.client.receiver.ReceiverOptions;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

/**
 * Compares a receiver's results with a plain count for each payment. Operators differ in their shards, delays and releases, and
 * answer each payment differently, so tallies split in every way. The batch sizes lie on both sides of a word of a bit set, of a
 * shared validation and of a full request, and the thresholds on both sides of the number of roots that are verified off the event loop.
 */
class VoteRoundDifferentialTest {
    private static final int[] BATCH_SIZES = {1, 2, 63, 65, 127, 128, 512, 513, 1024};

    private final Map<Hash, Answer[]> answersBySpendId = new HashMap<>();
    private final Set<Hash> requestedIds = new HashSet<>();
    private TestNetwork keys;
    private Random random;
    private Simulation simulation;

    /** The members whose signatures are invalid in the current batch. */
    private MemberSet forgers = MemberSet.EMPTY;

    private enum Answer {
        VOTE,
        NAMED_CONFLICT,
        UNNAMED_CONFLICT,
        OVERLOADED
    }

    private record Request(Payment payment, int extraVotes, boolean isForged) implements CertificateRequest {
        @Override
        public Payment getPayment() {
            return payment;
        }

        @Override
        public int getExtraVotes() {
            return extraVotes;
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 5", "2, 5, 7", "3, 5, 7", "4, 12, 20", "5, 12, 20"})
    void eachPaymentGetsTheResultOfItsOwnAnswers(long seed, int threshold, int size) {
        keys = new TestNetwork(seed, threshold, size);
        random = keys.random;
        simulation = new Simulation(seed, keys.networkId);
        RecordingWatchtower watchtower = new RecordingWatchtower(simulation, "watchtower");
        Endpoint gateway = new Endpoint("acquirer", "gateway", 7000);
        NetworkDirectory directory = new NetworkDirectory(
                keys.parameters,
                List.of(),
                IntStream.range(0, size).mapToObj(this::startOperator).toList(),
                List.of(keys.committee),
                List.of(new NetworkDirectory.LedgerPartition(new Endpoint("ledger", "ledger", 7000), null)),
                List.of(new NetworkDirectory.GatewayGroup(List.of(gateway))),
                List.of(new NetworkDirectory.WatchtowerGroup(List.of(watchtower.endpoint))));
        Receiver receiver = new Receiver(simulation.addMachine(gateway).boot(), directory, ReceiverOptions.DEFAULTS);

        for (int batchSize : BATCH_SIZES) {
            forgers = random.nextBoolean() ? MemberSet.of(random.nextInt(size)) : MemberSet.EMPTY;
            List<Request> batch =
                    IntStream.range(0, batchSize).mapToObj(_ -> createRequest()).toList();
            List<CollectionResult<Request>> results = new ArrayList<>();

            receiver.collectCertificates(batch, CollectionPurpose.ACCEPTANCE, Duration.ZERO, results::addAll);
            simulation.runFor(Duration.ofSeconds(3));

            assertThat(results.stream().map(result -> result.getPayment().id()).sorted())
                    .isEqualTo(batch.stream()
                            .map(request -> request.payment.id())
                            .sorted()
                            .toList());
            results.forEach(this::checkResult);
            checkCertificates(results, watchtower);
        }
    }

    private void checkResult(CollectionResult<Request> result) {
        Hash spendId = result.getPayment().id();
        if (result.request().isForged) {
            assertThat(result.getRefusal()).isEqualTo(RefusalCode.INVALID_SIGNATURE);
            assertThat(requestedIds.contains(spendId)).isFalse();
            return;
        }
        int requiredVotes = keys.committee.threshold() + result.request().extraVotes;
        MemberSet named = findMembers(spendId, Answer.NAMED_CONFLICT);
        MemberSet conflicting = named.union(findMembers(spendId, Answer.UNNAMED_CONFLICT));
        assertThat(result.getCertificate() != null)
                .isEqualTo(findVoters(spendId).size() >= requiredVotes);
        if (result instanceof CollectionResult.Refused<Request> refused) {
            assertThat(refused.code()).isIn(RefusalCode.CONFLICT, RefusalCode.QUORUM_UNAVAILABLE);
            if (refused.code() == RefusalCode.CONFLICT) {
                assertThat(refused.finalRefusalCount())
                        .isBetween(keys.committee.size() - requiredVotes + 1, conflicting.size());
            }
            assertThat(!refused.isProven() || named.size() >= keys.committee.threshold())
                    .isTrue();
            assertThat(!refused.namesOtherSpend() || !named.isEmpty()).isTrue();
            assertThat(refused.answeredMembers().subtract(conflicting).subtract(findVoters(spendId)))
                    .isEqualTo(MemberSet.EMPTY);
        }
    }

    /** Decodes the certificates first, so that their signatures are verified again. */
    private void checkCertificates(List<CollectionResult<Request>> results, RecordingWatchtower watchtower) {
        List<CollectionResult<Request>> certified = results.stream()
                .filter(result -> result.getCertificate() != null)
                .toList();
        byte[] bundle = new CertificateBundle(
                        certified.stream().map(CollectionResult::getCertificate).toList())
                .encode();
        List<Certificate> decoded =
                CertificateBundle.CODEC.decode(keys.networkId, bundle).certificates();
        for (int index = 0; index < decoded.size(); index++) {
            Request request = certified.get(index).request();
            Certificate certificate = decoded.get(index);
            MemberSet voters = certificate.findVoters(keys.committee);
            assertThat(certificate.id()).isEqualTo(request.payment.id());
            assertThat(voters.size())
                    .isEqualTo(certificate.votes().size())
                    .isGreaterThanOrEqualTo(keys.committee.threshold() + request.extraVotes);
            assertThat(voters.subtract(findVoters(certificate.id()))).isEqualTo(MemberSet.EMPTY);
            assertThat(watchtower.getVoters(certificate.id()))
                    .containsAll(voters.stream()
                            .mapToObj(keys.committee.operators()::get)
                            .toList());
        }
    }

    private MemberSet findVoters(Hash spendId) {
        return findMembers(spendId, Answer.VOTE).subtract(forgers);
    }

    private MemberSet findMembers(Hash spendId, Answer answer) {
        return keys.committee.getMembers().filter(member -> answersBySpendId.get(spendId)[member] == answer);
    }

    private Request createRequest() {
        SigningKey owner = keys.createKey();
        Payment payment = keys.createPayment(owner, keys.createLock(owner, 1_000), 0, 10);
        double refusalProbability = random.nextInt(4) == 0 ? random.nextDouble() : 0;
        Answer usualRefusal = Answer.values()[1 + random.nextInt(3)];
        Answer[] answers = new Answer[keys.committee.size()];
        for (int member = 0; member < answers.length; member++) {
            Answer refusal = random.nextInt(4) == 0 ? Answer.values()[1 + random.nextInt(3)] : usualRefusal;
            answers[member] = random.nextDouble() < refusalProbability ? refusal : Answer.VOTE;
        }
        answersBySpendId.put(payment.id(), answers);
        return random.nextInt(100) == 0
                ? new Request(new Payment(payment.spend().sign(keys.createKey()), payment.locks()), 0, true)
                : new Request(payment, random.nextInt(10) == 0 ? 1 : 0, false);
    }

    private NetworkDirectory.Operator startOperator(int member) {
        Endpoint endpoint = new Endpoint("operator-" + member, "operator-" + member, 7000);
        Environment environment = simulation.addMachine(endpoint).boot();
        List<RoutingTable.Route> routes = LongStream.concat(
                        LongStream.of(0), random.longs(random.nextInt(3), 1, PartitionKey.HASH_COUNT))
                .sorted()
                .mapToObj(startKey -> new RoutingTable.Route(startKey, 0))
                .toList();
        RoutingTable table = new RoutingTable(1 + member % 2, List.of(endpoint.toAddress()), routes);
        if (member % 3 > 0) {
            environment
                    .getNetwork()
                    .register(
                            GuarantorMethods.GET_FEATURE_LEVEL,
                            (_, _, responder) -> responder.respond(GuarantorMethods.FEATURE_LEVEL));
        }
        environment
                .getNetwork()
                .register(
                        GuarantorMethods.VOTE,
                        (_, request, responder) -> environment.schedule(
                                Duration.ofMillis(random.nextInt(8) == 0 ? 400 : random.nextInt(10)),
                                () -> responder.respond(createResponse(member, request, table))));
        return new NetworkDirectory.Operator(
                endpoint.organization(), keys.committee.operators().get(member), List.of(endpoint));
    }

    private VoteResponse createResponse(int member, VoteRequest request, RoutingTable table) {
        List<Hash> spendIds = request.payments().stream().map(Payment::id).toList();
        requestedIds.addAll(spendIds);
        List<VoteRefusal> refusals = new ArrayList<>();
        for (int index = 0; index < spendIds.size(); index++) {
            switch (answersBySpendId.get(spendIds.get(index))[member]) {
                case VOTE -> {}
                case NAMED_CONFLICT ->
                    refusals.add(new VoteRefusal(index, RefusalCode.CONFLICT, Hash.createRandom(random)));
                case UNNAMED_CONFLICT -> refusals.add(new VoteRefusal(index, RefusalCode.CONFLICT, null));
                case OVERLOADED -> refusals.add(new VoteRefusal(index, RefusalCode.OVERLOADED, null));
            }
        }
        SigningKey key = forgers.contains(member) ? keys.createKey() : keys.operatorKeys.get(member);
        return VoteResponse.sign(keys.networkId, key, spendIds, refusals, table);
    }
}
