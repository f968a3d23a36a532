package org.signonce.protocol.crypto;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.signonce.ed25519.FixedKeyVerifier;
import org.signonce.ed25519.FixedPointTable;
import org.signonce.ed25519.VectorBatchVerifier;

/** Verifications with known results that take every branch of the vector code. A wrong result throws. Not thread-safe. */
final class WarmUpWorkload {
    static final int SAMPLE_SIZE = 32;

    /** The sample's first signatures have one key, and fill two vectors. */
    private static final int SHARED_KEY_COUNT = 16;

    private static final int[] BATCH_SIZES = {5, 21, 70, 300};

    private final SplittableRandom random = new SplittableRandom(0);
    private final VectorBatchVerifier verifier = new VectorBatchVerifier();
    private final SigningKey key = SigningKey.generate(random);
    private final List<SignedDigest> sample = new ArrayList<>();
    private final SignatureHint[] hints = new SignatureHint[SAMPLE_SIZE];

    WarmUpWorkload() {
        for (int index = 0; index < SAMPLE_SIZE; index++) {
            Hash digest = Hash.createRandom(random);
            SigningKey signer = index < SHARED_KEY_COUNT ? key : SigningKey.generate(random);
            sample.add(new SignedDigest(signer.getPublicKey(), digest, signer.sign(digest)));
        }
    }

    void verifySampleSingly() {
        for (SignedDigest entry : sample) {
            requireResult(true, Ed25519.verifyWithLibraries(entry.key(), entry.digest(), entry.signature()));
        }
    }

    void verifySampleAsBatch() {
        for (boolean valid : verifier.verify(
                sample, (index, keyX, commitmentX) -> hints[index] = SignatureHint.of(keyX, commitmentX))) {
            requireResult(true, valid);
        }
    }

    /** Requires an earlier {@link #verifySampleAsBatch}, which computes the hints. */
    void verifyAllVariants() {
        for (int size : BATCH_SIZES) {
            verifyBatch(size, false, 0);
            verifyBatch(size, true, 0);
            verifyBatch(Math.min(size, 70), true, 4);
        }
        FixedKeyVerifier singleVerifier = new FixedKeyVerifier();
        FixedPointTable keyTable = Objects.requireNonNull(
                FixedPointTable.createForKey(key.getPublicKey().point()));
        for (SignedDigest entry : sample.subList(0, SHARED_KEY_COUNT)) {
            requireResult(true, singleVerifier.verify(keyTable, entry));
            requireResult(false, singleVerifier.verify(keyTable, corruptSignature(entry)));
        }
        requireResult(
                false,
                Ed25519.verifyWithLibraries(
                        key.getPublicKey(), Hash.ZERO, sample.getFirst().signature()));
    }

    private void verifyBatch(int size, boolean hasHints, int invalidCount) {
        List<SignedDigest> entries = new ArrayList<>();
        for (int index = 0; index < size; index++) {
            SignedDigest entry = sample.get(index % SAMPLE_SIZE);
            entry = new SignedDigest(
                    entry.key(), entry.digest(), entry.signature(), hasHints ? hints[index % SAMPLE_SIZE] : null);
            entries.add(index < invalidCount ? corruptSignature(entry) : entry);
        }
        boolean[] valid = verifier.verify(entries);
        for (int index = 0; index < size; index++) {
            requireResult(index >= invalidCount, valid[index]);
        }
    }

    private SignedDigest corruptSignature(SignedDigest entry) {
        Hash[] parts = {
            entry.digest(), entry.signature().commitment(), entry.signature().scalar()
        };
        parts[random.nextInt(parts.length)] = Hash.createRandom(random);
        return new SignedDigest(entry.key(), parts[0], new Signature(parts[1], parts[2]), entry.hint());
    }

    private static void requireResult(boolean expected, boolean actual) {
        if (actual != expected) {
            throw new IllegalStateException(
                    "verification of a sample signature returned %b, expected %b".formatted(actual, expected));
        }
    }
}
