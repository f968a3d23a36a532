package org.signonce.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.deferred.DoubleSpendProof;
import org.signonce.protocol.deferred.OfflinePayment;

/** Pins the wire format to {@code docs/protocol/test-vectors.properties}, which other implementations share. */
class TestVectorsTest {
    private static final Path VECTORS = Path.of("../docs/protocol/test-vectors.properties");

    private final TestNetwork network = new TestNetwork(2027);
    private final Map<String, String> actual = new LinkedHashMap<>();

    private void put(String name, Encodable value) {
        actual.put(name, HexFormat.of().formatHex(value.encode()));
    }

    private void putSeed(String name, SigningKey key) {
        actual.put(name + "_seed", HexFormat.of().formatHex(key.exportSeed()));
        put(name + "_key", key.getPublicKey());
    }

    @Test
    void matchesThePublishedVectors() throws IOException {
        SigningKey owner = network.createKey();
        ProvenLock lock = network.createLock(owner, 5000);
        Payment payment = network.createPayment(owner, lock, 280, 450);
        put("network_id", network.networkId);
        putSeed("ledger", network.ledgerKey);
        putSeed("owner", owner);
        put("committee", network.committee);
        actual.put("partition_key", Long.toString(payment.spend().partitionKey()));
        put("lock", lock.lock());
        put("lock_id", lock.lock().computeId(network.networkId));
        put("lock_proof", lock.proof());
        put("spend", payment.spend());
        put("spend_id", payment.id());
        put("signed_spend", payment.signedSpend());
        put("payment", payment);
        ProvenLock signed = network.signProof(lock.lock(), LockNumber.ofCertified(1, 5));
        put("signed_lock_proof", signed.proof());
        put("compact_payment", new Payment(payment.signedSpend(), List.of(signed)));
        putCertificates(payment, network.createPayment(owner, lock, 700, 100));
        putRelease(owner, payment);
        putHold(owner, payment.spend());
        putDeferredTap(owner, payment, network.createPayment(owner, lock, 729, 1));

        String text = actual.entrySet().stream().map(entry -> entry + "\n").reduce("", String::concat);
        Files.writeString(Path.of("target/test-vectors.properties"), text);
        assertThat(text).isEqualTo(Files.readString(VECTORS));
    }

    private void putCertificates(Payment payment, Payment conflicting) {
        VoteTree tree = VoteTree.build(network.networkId, List.of(Hash.ZERO, payment.id(), network.networkId.value()));
        List<Vote> votes = network.operatorKeys.stream()
                .limit(3)
                .map(key -> SignedRoot.sign(tree, key).getVote(1))
                .toList();
        Certificate certificate = new Certificate(payment.signedSpend(), votes);
        Certificate second = network.certify(conflicting, 2, 3, 4);
        put("vote_root", tree.getRoot());
        put("certificate", certificate);
        put("certificate_without_quorum", network.certify(payment, 0, 1, 1));
        put("bundle", new CertificateBundle(List.of(certificate, second)));
        put("evidence", Evidence.extract(certificate, second).getFirst());
        put(
                "evidence_of_two_operators",
                new Evidence.DoubleVote(
                        payment.spend(),
                        votes.getFirst(),
                        second.spend(),
                        second.votes().getLast()));
    }

    private void putHold(SigningKey owner, Spend purchase) {
        var hold = new Spend(
                network.networkId,
                purchase.owner(),
                purchase.committeeId(),
                purchase.inputs(),
                purchase.payee(),
                purchase.paymentId().toHoldId(10_800));
        var challenge = new Challenge(hold.payee().key(), purchase.id());
        put("capture", Capture.of(hold, "exit", 280));
        put("challenge", challenge);
        put("challenge_response", challenge.sign(network.networkId, owner));
    }

    /** The invoice is a type of the client module, so its fields are written here. */
    private void putDeferredTap(SigningKey owner, Payment payment, Payment conflicting) {
        long consentEndMillis = TestNetwork.GENESIS_TIME_MILLIS + 43_200_000;
        Spend spend = payment.spend();
        put(
                "offline_invoice",
                writer -> writer.writeByte(5)
                        .write(spend.payee().key())
                        .writeVarint(spend.amount())
                        .write(spend.paymentId())
                        .writeVarint(consentEndMillis));
        put("offline_payment", OfflinePayment.sign(payment, consentEndMillis, owner));
        put("double_spend_proof", new DoubleSpendProof(payment.signedSpend(), conflicting.signedSpend()));
    }

    private void putRelease(SigningKey owner, Payment payment) {
        var order = ReleaseOrder.sign(network.networkId, payment.locks().getFirst(), 200, 600, owner);
        SigningKey operatorKey = network.operatorKeys.getFirst();
        Vote vote = Vote.sign(network.networkId, payment.id(), operatorKey);
        Statement denial = Statement.sign(
                network.networkId,
                order.range(),
                List.of(new Statement.Entry(200, 800, Statement.RELEASED)),
                operatorKey);
        Statement holding = Statement.sign(
                network.networkId,
                order.range(),
                List.of(new Statement.Entry(200, 280, Statement.RELEASED), new Statement.Entry(280, 730, payment.id())),
                operatorKey);
        put("release_order", order);
        put("statement", denial);
        put("statement_id", denial.computeId());
        put("evidence_of_denied_vote", new Evidence.DeniedVote(payment.spend(), vote, denial));
        put("evidence_without_denial", new Evidence.DeniedVote(payment.spend(), vote, holding));
    }
}
