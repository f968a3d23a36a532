package org.signonce.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ed25519.FixedKeyVerifier;
import org.signonce.ed25519.FixedPointTable;
import org.signonce.ed25519.VariableTimeSigner;
import org.signonce.ed25519.VectorBatchVerifier;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.ReferenceCurve.Point;

/** Compares the batch verifier, the provider and BouncyCastle with the documented acceptance rule. */
class SignatureRuleTest {
    private record Case(String name, SignedDigest entry, boolean expected) {}

    private final Random random = new Random(25519);
    private final VectorBatchVerifier verifier = new VectorBatchVerifier();

    @BeforeAll
    static void compileVectorCode() {
        SignatureSupport.warmUp();
    }

    static boolean verifyWithKeyTable(SignedDigest entry) {
        FixedPointTable table = FixedPointTable.createForKey(entry.getKeyPoint());
        return table != null && new FixedKeyVerifier().verify(table, entry);
    }

    private static int[] findInvalidIndexes(boolean[] valid) {
        return IntStream.range(0, valid.length).filter(index -> !valid[index]).toArray();
    }

    private SignedDigest createValid() {
        SigningKey key = SigningKey.generate(random);
        Hash digest = Hash.createRandom(random);
        return new SignedDigest(key.getPublicKey(), digest, key.sign(digest));
    }

    private static SignedDigest addToScalar(SignedDigest entry, BigInteger addend) {
        Hash scalar = ReferenceCurve.toLittleEndian(
                ReferenceCurve.fromLittleEndian(entry.signature().scalar().encode())
                        .add(addend));
        return new SignedDigest(
                entry.key(), entry.digest(), new Signature(entry.signature().commitment(), scalar));
    }

    private static boolean verifyWithBouncyCastle(SignedDigest entry) {
        return org.bouncycastle.math.ec.rfc8032.Ed25519.verify(
                entry.signature().encode(),
                0,
                entry.key().point().encode(),
                0,
                entry.digest().encode(),
                0,
                Hash.BYTES);
    }

    private List<Case> createEdgeCases() {
        BigInteger secret = new BigInteger(250, random);
        BigInteger nonce = new BigInteger(250, random);
        Point key = ReferenceCurve.BASE.multiply(secret);
        Point commitment = ReferenceCurve.BASE.multiply(nonce);
        Hash digest = Hash.createRandom(random);
        List<Case> cases = new ArrayList<>();
        Point torsion = ReferenceCurve.IDENTITY;
        for (int multiple = 0; multiple < 8; multiple++) {
            cases.add(new Case(
                    "mixed_order_key_" + multiple,
                    ReferenceCurve.sign(secret, key.add(torsion).encode(), nonce, commitment.encode(), digest),
                    true));
            cases.add(new Case(
                    "mixed_order_r_" + multiple,
                    ReferenceCurve.sign(
                            secret, key.encode(), nonce, commitment.add(torsion).encode(), digest),
                    true));
            cases.add(new Case(
                    "small_order_r_" + multiple,
                    ReferenceCurve.sign(secret, key.encode(), BigInteger.ZERO, torsion.encode(), digest),
                    true));
            torsion = torsion.add(ReferenceCurve.ORDER_8);
        }
        BigInteger p = ReferenceCurve.P;
        List<BigInteger> nonCanonical = List.of(
                p,
                p.setBit(255),
                p.add(BigInteger.ONE),
                BigInteger.ONE.setBit(255),
                p.subtract(BigInteger.ONE).setBit(255));
        for (BigInteger encoding : nonCanonical) {
            cases.add(new Case(
                    "non_canonical_r_" + nonCanonical.indexOf(encoding),
                    ReferenceCurve.sign(
                            secret, key.encode(), BigInteger.ZERO, ReferenceCurve.toLittleEndian(encoding), digest),
                    false));
        }
        Hash offCurve = ReferenceCurve.toLittleEndian(BigInteger.TWO);
        cases.add(new Case("off_curve_r", ReferenceCurve.sign(secret, key.encode(), nonce, offCurve, digest), false));
        cases.add(new Case(
                "off_curve_key",
                ReferenceCurve.sign(BigInteger.ZERO, offCurve, nonce, commitment.encode(), digest),
                false));
        cases.add(new Case("unreduced_s", addToScalar(createValid(), ReferenceCurve.ORDER), false));
        cases.add(new Case("wrong_s", addToScalar(createValid(), BigInteger.ONE), false));
        return cases;
    }

    @Test
    void allVerifiersAgreeOnThePublishedEdgeCases() throws IOException {
        StringBuilder text = new StringBuilder();
        for (Case edge : createEdgeCases()) {
            SignedDigest entry = edge.entry;
            assertThat(entry.verify()).as(edge.name).isEqualTo(edge.expected);
            assertThat(verifyWithBouncyCastle(entry)).as(edge.name).isEqualTo(edge.expected);
            assertThat(verifier.verify(List.of(entry))[0]).as(edge.name).isEqualTo(edge.expected);
            assertThat(verifyWithKeyTable(entry)).as(edge.name).isEqualTo(edge.expected);
            text.append("%s %s %s %s %s\n"
                    .formatted(
                            edge.name,
                            entry.key(),
                            entry.digest(),
                            entry.signature(),
                            edge.expected ? "valid" : "invalid"));
        }
        Files.writeString(Path.of("target/signature-vectors.txt"), text);
        assertThat(text.toString()).isEqualTo(Files.readString(Path.of("../docs/protocol/signature-vectors.txt")));
    }

    @Test
    void rejectsSmallOrderAndNonCanonicalKeys() {
        Point torsion = ReferenceCurve.IDENTITY;
        for (int multiple = 0; multiple < 8; multiple++) {
            Hash encoding = torsion.encode();
            assertThatThrownBy(() -> new PublicKey(encoding)).hasMessageContaining("small order");
            torsion = torsion.add(ReferenceCurve.ORDER_8);
        }
        for (int excess = 0; excess < 19; excess++) {
            Hash encoding = ReferenceCurve.toLittleEndian(ReferenceCurve.P.add(BigInteger.valueOf(excess)));
            assertThatThrownBy(() -> new PublicKey(encoding)).hasMessageContaining("non-canonical");
        }
    }

    @Test
    void provesValidBatchesOfEverySize() {
        List<SignedDigest> entries = Stream.generate(this::createValid)
                .limit(VectorBatchVerifier.MAX_BATCH_SIZE)
                .toList();
        for (int size = entries.size(); size > 0; size -= 1 + size / 32) {
            assertThat(verifier.verify(entries.subList(0, size))).hasSize(size).containsOnly(true);
        }
    }

    @Test
    void rejectsExactlyTheSignatureWithAFlippedBit() {
        List<SignedDigest> valid = Stream.generate(this::createValid).limit(20).toList();
        for (int bit = 0; bit < 8 * (Signature.BYTES + 2 * Hash.BYTES); bit++) {
            int corruptedIndex = random.nextInt(valid.size());
            SignedDigest entry = valid.get(corruptedIndex);
            byte[] bytes = new ByteWriter()
                    .write(entry.signature())
                    .write(entry.key().point())
                    .write(entry.digest())
                    .toByteArray();
            bytes[bit / 8] ^= (byte) (1 << (bit % 8));
            List<SignedDigest> entries = new ArrayList<>(valid);
            entries.set(
                    corruptedIndex,
                    new SignedDigest(
                            new PublicKey(Hash.fromBytes(bytes, 64)),
                            Hash.fromBytes(bytes, 96),
                            Signature.fromBytes(bytes)));
            assertThat(findInvalidIndexes(verifier.verify(entries)))
                    .as("bit %d", bit)
                    .containsExactly(corruptedIndex);
            assertThat(entries.get(corruptedIndex).verify()).as("bit %d", bit).isFalse();
            assertThat(verifyWithKeyTable(entries.get(corruptedIndex)))
                    .as("bit %d", bit)
                    .isFalse();
        }
    }

    /** One verifier gets all batches, so its earlier failures also change which equations it checks. */
    @ParameterizedTest
    @ValueSource(doubles = {0.002, 0.02, 0.2, 1})
    void decidesEachSignatureOfAMixedBatch(double irregularShare) {
        List<SignedDigest> valid = Stream.generate(this::createValid).limit(200).toList();
        List<Case> irregular = createEdgeCases();
        valid.subList(0, 100)
                .forEach(entry -> irregular.add(new Case("forged", addToScalar(entry, BigInteger.ONE), false)));
        for (int size = VectorBatchVerifier.MAX_BATCH_SIZE; size > 0; size -= 1 + size / 24) {
            List<SignedDigest> entries = new ArrayList<>();
            boolean[] expected = new boolean[size];
            for (int index = 0; index < size; index++) {
                Case drawn = random.nextDouble() < irregularShare
                        ? irregular.get(random.nextInt(irregular.size()))
                        : new Case("valid", valid.get(random.nextInt(valid.size())), true);
                entries.add(drawn.entry);
                expected[index] = drawn.expected;
            }
            assertThat(verifier.verify(entries)).as("size %d", size).isEqualTo(expected);
        }
    }

    @Test
    void aFrequentKeySignsAndVerifiesAsAtItsFirstUse() {
        SigningKey key = SigningKey.generate(random);
        for (int round = 0; round < 300; round++) {
            Hash digest = Hash.createRandom(random);
            Signature signature = key.sign(digest);
            assertThat(signature)
                    .isEqualTo(SigningKey.fromSeed(key.exportSeed()).sign(digest));
            assertThat(key.getPublicKey().verify(digest, signature)).isTrue();
            assertThat(key.getPublicKey().verify(Hash.ZERO, signature)).isFalse();
            assertThat(verifyWithKeyTable(createValid())).isTrue();
        }
    }

    @Test
    void theLibrariesAcceptVariableTimeSignaturesAndNoNonceRepeats() {
        VariableTimeSigner signer = new VariableTimeSigner();
        List<Hash> commitments = new ArrayList<>();
        for (int round = 0; round < 1_000; round++) {
            Hash seed = Hash.createRandom(random);
            PublicKey key = SigningKey.fromSeed(seed.encode()).getPublicKey();
            Hash digest = Hash.createRandom(random);
            VariableTimeSigner.Result result = signer.sign(seed, key.point(), digest);
            Signature signature = new Signature(Hash.copyOf(result.commitment()), Hash.copyOf(result.scalar()));
            assertThat(Ed25519.verifyWithLibraries(key, digest, signature)).isTrue();
            commitments.add(signature.commitment());
        }
        assertThat(commitments).doesNotHaveDuplicates();
    }

    private static SignedDigest withHint(SignedDigest entry, SignatureHint hint) {
        return new SignedDigest(entry.key(), entry.digest(), entry.signature(), hint);
    }

    @Test
    void computedHintsProveExactlyTheValidEdgeCases() {
        for (Case edge : createEdgeCases()) {
            List<SignatureHint> hints = new ArrayList<>();
            verifier.verify(
                    List.of(edge.entry), (_, keyX, commitmentX) -> hints.add(SignatureHint.of(keyX, commitmentX)));
            assertThat(hints.isEmpty() && edge.expected).as(edge.name).isFalse();
            SignatureHint hint = hints.isEmpty() ? new SignatureHint(Hash.ZERO, Hash.ZERO) : hints.getFirst();
            assertThat(verifier.verify(List.of(withHint(edge.entry, hint)))[0])
                    .as(edge.name)
                    .isEqualTo(edge.expected);
        }
    }

    @Test
    void aWrongHintDoesNotChangeTheResult() {
        SignedDigest entry = createValid();
        List<SignatureHint> hints = new ArrayList<>();
        verifier.verify(List.of(entry), (_, keyX, commitmentX) -> hints.add(SignatureHint.of(keyX, commitmentX)));
        SignatureBatch batch = new SignatureBatch();
        for (int bit = 0; bit < 2 * 256; bit++) {
            byte[] bytes = hints.getFirst().encode();
            bytes[bit / 8] ^= (byte) (1 << (bit % 8));
            SignatureHint hint = new SignatureHint(Hash.fromBytes(bytes, 0), Hash.fromBytes(bytes, Hash.BYTES));
            assertThat(verifier.verify(List.of(withHint(entry, hint)))[0])
                    .as("bit %d", bit)
                    .isTrue();
            batch.add(entry.key(), entry.digest(), entry.signature(), hint);
        }
        assertThat(batch.verify()).containsOnly(true);
    }

    @Test
    void aHintCannotOverrideTheSignOfAPoint() {
        BigInteger secret = new BigInteger(250, random);
        BigInteger nonce = new BigInteger(250, random);
        Hash key = ReferenceCurve.BASE.multiply(secret).encode();
        Hash commitment = ReferenceCurve.BASE.multiply(nonce).encode();
        Hash negatedCommitment = ReferenceCurve.BASE
                .multiply(ReferenceCurve.ORDER.subtract(nonce))
                .encode();
        List<SignatureHint> hints = new ArrayList<>();
        verifier.verify(
                List.of(ReferenceCurve.sign(secret, key, nonce, commitment, Hash.ZERO)),
                (_, keyX, commitmentX) -> hints.add(SignatureHint.of(keyX, commitmentX)));

        SignedDigest forged = ReferenceCurve.sign(secret, key, nonce, negatedCommitment, Hash.ZERO);
        assertThat(verifier.verify(List.of(withHint(forged, hints.getFirst())))).containsExactly(false);
    }

    @Test
    void findsAnInvalidSignatureWithEveryWindowSize() {
        List<SignedDigest> valid = Stream.generate(this::createValid)
                .limit(VectorBatchVerifier.MAX_BATCH_SIZE)
                .toList();
        for (int size = valid.size(); size > 0; size = size * 3 / 4) {
            List<SignedDigest> entries = new ArrayList<>(valid.subList(0, size));
            int invalidIndex = random.nextInt(size);
            entries.set(invalidIndex, addToScalar(entries.get(invalidIndex), BigInteger.ONE));
            assertThat(findInvalidIndexes(new VectorBatchVerifier().verify(entries)))
                    .as("size %d", size)
                    .containsExactly(invalidIndex);
        }
    }

    @Test
    void decidesEachSignatureInRunsOfOneKey() {
        for (int round = 0; round < 100; round++) {
            List<SignedDigest> entries = new ArrayList<>();
            while (entries.size() < 60) {
                SigningKey key = SigningKey.generate(random);
                for (int remaining = 1 + random.nextInt(30); remaining > 0; remaining--) {
                    Hash digest = Hash.createRandom(random);
                    entries.add(new SignedDigest(key.getPublicKey(), digest, key.sign(digest)));
                }
            }
            assertThat(findInvalidIndexes(new VectorBatchVerifier().verify(entries)))
                    .isEmpty();
            int index = 1 + random.nextInt(entries.size() - 1);
            SignedDigest original = entries.get(index);
            // The signature is valid for its neighbor's key, whose term or point it must not use.
            SignedDigest previous = entries.get(index - 1);
            entries.set(index, new SignedDigest(createValid().key(), previous.digest(), previous.signature()));
            assertThat(findInvalidIndexes(new VectorBatchVerifier().verify(entries)))
                    .containsExactly(index);
            entries.set(index, addToScalar(original, BigInteger.ONE));
            entries.set(index - 1, addToScalar(previous, BigInteger.ONE.negate()));
            assertThat(findInvalidIndexes(new VectorBatchVerifier().verify(entries)))
                    .containsExactly(index - 1, index);
        }
    }

    @Test
    void rejectsErrorsThatCancelInAnUnweightedSum() {
        List<SignedDigest> valid = Stream.generate(this::createValid).limit(24).toList();
        for (int index = 1; index < valid.size(); index++) {
            List<SignedDigest> entries = new ArrayList<>(valid);
            entries.set(0, addToScalar(valid.getFirst(), BigInteger.ONE));
            entries.set(index, addToScalar(valid.get(index), BigInteger.ONE.negate()));
            assertThat(findInvalidIndexes(new VectorBatchVerifier().verify(entries)))
                    .containsExactly(0, index);
        }
    }

    @Test
    void signatureBatchReportsExactlyTheInvalidSignatures() {
        List<SignedDigest> valid = Stream.generate(this::createValid).limit(300).toList();
        for (int round = 0; round < 60; round++) {
            SignatureBatch batch = new SignatureBatch();
            boolean[] expected = new boolean[round * round * 2 / 3];
            for (int index = 0; index < expected.length; index++) {
                expected[index] = random.nextInt(50) > 0;
                SignedDigest entry = valid.get(index % valid.size());
                batch.add(entry.key(), expected[index] ? entry.digest() : Hash.ZERO, entry.signature());
            }
            assertThat(batch.verify()).isEqualTo(expected);
        }
    }
}
