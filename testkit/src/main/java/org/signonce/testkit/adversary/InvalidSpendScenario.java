package org.signonce.testkit.adversary;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.BatchHeader;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.testkit.workload.CheatingSpec;

/**
 * Sends each kind of invalid payment, certificate and evidence to every role that must refuse it. Afterwards the owner
 * pays validly from the same range, which shows that the invalid requests changed no state.
 */
final class InvalidSpendScenario extends PeriodicScenario {
    private enum Flaw {
        FORGED_SIGNATURE,
        INFLATED_LOCK,
        FOREIGN_LOCK,
        RANGE_OUT_OF_BOUNDS,
        UNSIGNED_HEADER,
        FOREIGN_PROOF_KEY,
        WRONG_PAYEE,
        WRONG_AMOUNT,
        MISSING_QUORUM,
        FORGED_EVIDENCE
    }

    private static final List<Flaw> FLAWS = List.of(Flaw.values());

    InvalidSpendScenario(CheatingSpec.Rate spec) {
        super("invalid_spends", spec.ratePerSecond());
    }

    @Override
    Attack createAttack(Attacker attacker) throws InterruptedException {
        return new ForgeryAttack(attacker, CoinPool.fundLastingLocks(attacker, 1));
    }

    private static final class ForgeryAttack implements Attack {
        private final Attacker attacker;
        private final CoinPool pool;
        private final TargetTerminal terminal;
        private final SigningKey foreignKey = SigningKey.generate(new SecureRandom());
        private final AtomicLong attemptIndex = new AtomicLong();

        ForgeryAttack(Attacker attacker, CoinPool pool) {
            this.attacker = attacker;
            this.pool = pool;
            this.terminal = attacker.getTerminal();
        }

        @Override
        public void runRound(int attemptCount) throws InterruptedException {
            for (Coins coins : pool.allocateCoins(attemptCount)) {
                Flaw flaw = FLAWS.get((int) (attemptIndex.getAndIncrement() % FLAWS.size()));
                // Some flaws need valid votes, which consume the first half of the range.
                long half = coins.amount() / 2;
                Coins validCoins = coins.withRange(coins.offset() + half, half);
                sendFlaw(flaw, validCoins, coins.withRange(coins.offset(), half));
                attacker.addCount("invalid_spends", 1);
                attacker.payFollowUp(validCoins);
            }
        }

        private void sendFlaw(Flaw flaw, Coins coins, Coins spareCoins) throws InterruptedException {
            Payment valid = terminal.signPayment(coins);
            ProvenLock proven = coins.locks().getFirst();
            Lock lock = proven.lock();
            switch (flaw) {
                case FORGED_SIGNATURE ->
                    sendEverywhere(flaw, new Payment(valid.spend().sign(foreignKey), valid.locks()));
                case INFLATED_LOCK ->
                    sendEverywhere(
                            flaw,
                            coins.withLocks(List.of(new ProvenLock(
                                    new Lock(lock.terms(), lock.amount() + 1, lock.fundingId()), proven.proof()))));
                case FOREIGN_LOCK ->
                    sendEverywhere(
                            flaw,
                            new Coins(coins.networkId(), foreignKey, coins.locks(), coins.offset(), coins.amount()));
                case RANGE_OUT_OF_BOUNDS -> sendEverywhere(flaw, coins.withRange(lock.amount() - 1, 2));
                case UNSIGNED_HEADER, FOREIGN_PROOF_KEY ->
                    sendEverywhere(flaw, coins.withLocks(List.of(forgeLock(flaw, proven))));
                case WRONG_PAYEE ->
                    sendToGateway(
                            flaw,
                            coins.signPayment(
                                    new Payee.Account(foreignKey.getPublicKey()),
                                    valid.spend().paymentId()),
                            coins.amount());
                case WRONG_AMOUNT -> sendToGateway(flaw, valid, coins.amount() + 1);
                case MISSING_QUORUM -> submitPaddedCertificate(spareCoins);
                case FORGED_EVIDENCE -> submitForgedEvidence(spareCoins);
            }
        }

        /** Returns a lock that no batch created, with a foreign key's signature or a path to a header that the ledger did not sign. */
        private ProvenLock forgeLock(Flaw flaw, ProvenLock genuine) throws InterruptedException {
            NetworkId networkId = attacker.getParameters().networkId();
            Lock lock =
                    new Lock(genuine.lock().terms(), genuine.lock().amount(), Hash.createRandom(attacker.getRandom()));
            if (flaw == Flaw.FOREIGN_PROOF_KEY) {
                return new ProvenLock(
                        lock,
                        LockProof.LedgerSignature.sign(
                                networkId,
                                lock.computeId(networkId),
                                genuine.proof().getLockNumber(),
                                foreignKey));
            }
            MerkleTree tree = MerkleTree.build(networkId, List.of(lock.computeId(networkId)));
            SealedBatch batch = attacker.getContext()
                    .getLedger()
                    .runCall((client, callback) ->
                            client.getBatch(0, genuine.proof().getCreationHeight(), callback));
            SignedHeader signed = batch.header();
            BatchHeader header = signed.header();
            var forged = new BatchHeader(
                    header.height(), header.timeMillis(), header.previousHash(), tree.getRoot(), header.contentRoot());
            return new ProvenLock(
                    lock,
                    new LockProof.BatchInclusion(
                            tree.getPath(0), new SignedHeader(forged, signed.status(), signed.signature())));
        }

        private void sendEverywhere(Flaw flaw, Coins coins) throws InterruptedException {
            sendEverywhere(flaw, terminal.signPayment(coins));
        }

        private void sendEverywhere(Flaw flaw, Payment payment) throws InterruptedException {
            int committeeId = payment.spend().committeeId();
            CertificateBuilder builder = new CertificateBuilder(
                    payment, attacker.getCommittee(committeeId), attacker.getHonestMembers(committeeId));
            attacker.getVoteCollector().collectVotes(List.of(builder));
            recordAnswer(flaw, "a guarantor", !builder.getVoters().isEmpty());
            sendToGateway(flaw, payment, payment.spend().amount());
        }

        private void sendToGateway(Flaw flaw, Payment payment, long price) throws InterruptedException {
            PaymentOutcome outcome = Attacker.awaitResult(
                    terminal.sendToGateway(terminal.createRequest(terminal.getCredential(), payment, price), 0));
            recordAnswer(flaw, "a gateway", outcome.isAccepted());
        }

        /** Pads k - 1 votes with a repeated vote, a non-member's vote and a vote with a forged signature. */
        private void submitPaddedCertificate(Coins coins) throws InterruptedException {
            CertificateBuilder builder = collectHonestVotes(coins);
            int threshold = builder.getCommittee().threshold();
            List<Vote> genuine = builder.toCertificate().votes();
            if (genuine.size() < threshold || threshold < 2) {
                return;
            }
            List<Vote> votes = new ArrayList<>(genuine.subList(0, threshold - 1));
            votes.add(genuine.getFirst());
            votes.add(Vote.sign(coins.networkId(), builder.getPayment().id(), foreignKey));
            votes.add(forgeVote(builder.getPayment().spend(), genuine.getLast().operator()));
            var certificate = new Certificate(builder.getPayment().signedSpend(), votes);
            List<Decision> decisions = attacker.getContext()
                    .getLedger()
                    .runCall((ledger, callback) -> ledger.submitCertificates(List.of(certificate), callback));
            recordAnswer(
                    Flaw.MISSING_QUORUM,
                    "the ledger",
                    !decisions.getFirst().outcome().isRefusal());
        }

        /** Accuses an honest operator with one genuine vote and a forged one, and with one genuine vote twice. */
        private void submitForgedEvidence(Coins coins) throws InterruptedException {
            CertificateBuilder builder = collectHonestVotes(coins);
            if (builder.getVoters().isEmpty()) {
                return;
            }
            Spend spend = builder.getPayment().spend();
            Vote genuine = builder.toCertificate().votes().getFirst();
            Spend conflicting = terminal.signPayment(coins).spend();
            var watchtowers = new WatchtowerClient(
                    attacker.getEnvironment(), attacker.getContext().getDirectory());
            for (Evidence evidence : List.of(
                    new Evidence.DoubleVote(spend, genuine, conflicting, forgeVote(conflicting, genuine.operator())),
                    new Evidence.DoubleVote(spend, genuine, spend, genuine))) {
                CallResult<Decision> result = Attacker.awaitResult(attacker.getContext()
                        .getLedger()
                        .startCall((ledger, callback) -> ledger.submitEvidence(evidence, callback)));
                recordAnswer(
                        Flaw.FORGED_EVIDENCE,
                        "the ledger",
                        result instanceof CallResult.Success<Decision> success
                                && !success.value().outcome().isRefusal());
                for (Endpoint watchtower :
                        watchtowers.listWatchtowers().stream().limit(2).toList()) {
                    CallResult<Empty> answer = Attacker.awaitResult(attacker.getEnvironment()
                            .submit(callback -> watchtowers.submitEvidence(watchtower, evidence, callback)));
                    recordAnswer(Flaw.FORGED_EVIDENCE, "a watchtower", answer instanceof CallResult.Success<Empty>);
                }
            }
        }

        private CertificateBuilder collectHonestVotes(Coins coins) throws InterruptedException {
            CertificateBuilder builder =
                    attacker.createBuilder(coins, attacker.getHonestMembers(coins.getCommitteeId()));
            attacker.getVoteCollector().collectVotes(List.of(builder));
            return builder;
        }

        private Vote forgeVote(Spend spend, PublicKey operator) {
            SignedRoot root = Vote.sign(attacker.getParameters().networkId(), spend.id(), foreignKey)
                    .root();
            return new SignedRoot(operator, root.tree(), root.signature()).getVote(0);
        }

        private void recordAnswer(Flaw flaw, String recipient, boolean isAccepted) {
            attacker.addCount(
                    "invalid_spends.%s.refused".formatted(flaw.name().toLowerCase(Locale.ROOT)), isAccepted ? 0 : 1);
            attacker.getHistory()
                    .recordInvalidRequest(flaw.name().toLowerCase(Locale.ROOT) + " at " + recipient, isAccepted);
        }
    }
}
