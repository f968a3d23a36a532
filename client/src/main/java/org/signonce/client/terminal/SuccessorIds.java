package org.signonce.client.terminal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Lets the network prove that a terminal accepted a tap. An intent is logged with random seeds, and after its acceptance the
 * next payment IDs are derived from one of them. An outdated copy of the log, in which the tap is still open, finds such a
 * successor on the ledger and does not reverse the tap. Only the process that drew a seed derives IDs from it, so no copy or
 * restart can issue an ID twice.
 *
 * <p>Overlapping taps share a group seed, so that one later tap proves them all. A tap's own seed is used while another of
 * its group is undecided, or if one has failed. The ID of a hold states its duration, so a successor has the duration of the taps that it proves.
 */
final class SuccessorIds {
    private static final int SUCCESSOR_COUNT = 8;

    private static final int MAX_PROOF_COUNT = 1024;
    private static final Domain DOMAIN = new Domain("terminal/successor");

    private record Seeds(Hash groupSeed, Hash tapSeed) {}

    /** A seed whose taps are all accepted, and of which no successor has been accepted yet. */
    private record Proof(int holdSeconds, Hash seed, Hash groupSeed, List<PaymentId> issuedIds, List<Long> intentIds) {}

    private final RandomGenerator random;
    private final NetworkId networkId;
    private final Map<Tap, Seeds> seedsByUndecidedTap = new HashMap<>();
    private final ArrayDeque<Proof> proofs = new ArrayDeque<>();
    private @Nullable Hash groupSeed;
    private int undecidedMemberCount;
    private int groupHoldSeconds;

    SuccessorIds(RandomGenerator random, NetworkId networkId) {
        this.random = random;
        this.networkId = networkId;
    }

    /** Returns the lookups of which each would prove the acceptance of an intent with {@code seeds}, the likeliest first. */
    static List<PaymentLookup> listLookups(
            NetworkId networkId, GatewayCredential credential, int holdSeconds, List<? extends Encodable> seeds) {
        return IntStream.range(0, SUCCESSOR_COUNT)
                .boxed()
                .flatMap(index -> seeds.stream()
                        .map(seed -> deriveSuccessor(networkId, credential.terminalId(), holdSeconds, seed, index)))
                .map(paymentId -> new PaymentLookup(credential, paymentId))
                .toList();
    }

    private static PaymentId deriveSuccessor(
            NetworkId networkId, long terminalId, int holdSeconds, Encodable seed, int index) {
        Hash nonce = networkId.hash(DOMAIN, new ByteWriter().write(seed).writeVarint(index));
        return applyDuration(new PaymentId(terminalId, nonce.word0(), nonce.word1()), holdSeconds);
    }

    /** Returns the ID of a purchase if {@code holdSeconds} is 0, even if the random bits of {@code paymentId} name a hold. */
    private static PaymentId applyDuration(PaymentId paymentId, int holdSeconds) {
        if (holdSeconds > 0) {
            return paymentId.toHoldId(holdSeconds);
        }
        return paymentId.getHoldSeconds() == 0
                ? paymentId
                : new PaymentId(paymentId.terminalId(), 0, paymentId.nonceLow());
    }

    /** Returns a random ID that passes {@code homeFilter}, which must accept at least one group. */
    static PaymentId createRandomId(
            long terminalId, int holdSeconds, RandomGenerator random, Predicate<PaymentId> homeFilter) {
        return Stream.generate(() -> applyDuration(PaymentId.createRandom(terminalId, random), holdSeconds))
                .filter(homeFilter)
                .findFirst()
                .orElseThrow();
    }

    /** Skips the successors that fail {@code homeFilter}. If none passes, the {@link AcceptanceRecorder} notes the taps of the seed. */
    PaymentId createPaymentId(long terminalId, int holdSeconds, Predicate<PaymentId> homeFilter) {
        Proof proof = proofs.stream()
                .filter(candidate -> candidate.holdSeconds() == holdSeconds)
                .findFirst()
                .orElse(null);
        proofs.remove(proof);
        while (proof != null && proof.issuedIds().size() < SUCCESSOR_COUNT) {
            PaymentId paymentId = deriveSuccessor(
                    networkId,
                    terminalId,
                    holdSeconds,
                    proof.seed(),
                    proof.issuedIds().size());
            proof.issuedIds().add(paymentId);
            if (homeFilter.test(paymentId)) {
                if (proof.issuedIds().size() < SUCCESSOR_COUNT) {
                    proofs.addLast(proof);
                }
                return paymentId;
            }
        }
        return createRandomId(terminalId, holdSeconds, random, homeFilter);
    }

    /** Returns the seeds to log with the tap's intent. The first successor of a new seed passes {@code homeFilter}. */
    List<Hash> recordSubmission(Tap tap, Predicate<PaymentId> homeFilter) {
        long terminalId = tap.credential.terminalId();
        int holdSeconds = tap.getInvoice().paymentId().getHoldSeconds();
        if (holdSeconds != groupHoldSeconds) {
            startGroup();
            groupHoldSeconds = holdSeconds;
        }
        if (groupSeed == null) {
            groupSeed = generateSeed(terminalId, holdSeconds, homeFilter);
        }
        var seeds = new Seeds(groupSeed, generateSeed(terminalId, holdSeconds, homeFilter));
        seedsByUndecidedTap.put(tap, seeds);
        undecidedMemberCount++;
        return List.of(seeds.groupSeed(), seeds.tapSeed());
    }

    /** Returns the IDs of the intents whose acceptance the payment of {@code tap} proves. */
    List<Long> listProvenIntents(Tap tap) {
        return proofs.stream()
                .filter(proof -> proof.issuedIds().contains(tap.getInvoice().paymentId()))
                .flatMap(proof -> proof.intentIds().stream())
                .toList();
    }

    /** Requires that the acceptance is durable. */
    void recordAcceptance(Tap tap, long intentId) {
        Seeds seeds = Objects.requireNonNull(seedsByUndecidedTap.remove(tap));
        proofs.removeIf(proof -> proof.issuedIds().contains(tap.getInvoice().paymentId()));
        Hash seed = seeds.tapSeed();
        List<Long> intentIds = new ArrayList<>(List.of(intentId));
        if (seeds.groupSeed().equals(groupSeed) && --undecidedMemberCount == 0) {
            proofs.stream()
                    .filter(proof -> proof.groupSeed().equals(groupSeed))
                    .forEach(proof -> intentIds.addAll(proof.intentIds()));
            proofs.removeIf(proof -> proof.groupSeed().equals(groupSeed));
            seed = seeds.groupSeed();
            startGroup();
        }
        if (proofs.size() == MAX_PROOF_COUNT) {
            proofs.removeFirst();
        }
        proofs.addLast(new Proof(
                tap.getInvoice().paymentId().getHoldSeconds(), seed, seeds.groupSeed(), new ArrayList<>(), intentIds));
    }

    void recordFailure(Tap tap) {
        if (Objects.requireNonNull(seedsByUndecidedTap.remove(tap)).groupSeed().equals(groupSeed)) {
            startGroup();
        }
    }

    private void startGroup() {
        groupSeed = null;
        undecidedMemberCount = 0;
    }

    private Hash generateSeed(long terminalId, int holdSeconds, Predicate<PaymentId> homeFilter) {
        return Stream.generate(
                        () -> new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()))
                .filter(seed -> homeFilter.test(deriveSuccessor(networkId, terminalId, holdSeconds, seed, 0)))
                .findFirst()
                .orElseThrow();
    }
}
