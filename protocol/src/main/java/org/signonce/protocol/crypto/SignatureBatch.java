package org.signonce.protocol.crypto;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.signonce.ed25519.VectorBatchVerifier;

/** Verifies many signatures together. Each result equals that of {@link PublicKey#verify}. Not thread-safe. */
public final class SignatureBatch {
    /** Below this size, the doublings that a batch shares cost more than single verifications. */
    private static final int MIN_VECTOR_BATCH_SIZE = 4;

    private static final ThreadLocal<VectorBatchVerifier> VERIFIER =
            ThreadLocal.withInitial(() -> new VectorBatchVerifier());

    private static volatile boolean producesHints = true;

    private final List<SignedDigest> entries = new ArrayList<>();

    /** Returns whether this process has measured vector verification to be faster, and uses it. */
    public static boolean isVectorized() {
        return VectorWarmUp.isEnabled();
    }

    /**
     * Makes no batch of this process pass on a hint. Only the vector code computes hints, so messages otherwise depend on when
     * the JVM compiled it. A simulation needs messages that depend on its seed alone.
     */
    public static void disableHints() {
        producesHints = false;
    }

    /** Adds a signature and returns its index in the result of {@link #verify}. */
    public int add(PublicKey key, Hash digest, Signature signature) {
        return add(key, digest, signature, null);
    }

    public int add(PublicKey key, Hash digest, Signature signature, @Nullable SignatureHint hint) {
        entries.add(new SignedDigest(key, digest, signature, hint));
        return entries.size() - 1;
    }

    public int size() {
        return entries.size();
    }

    public boolean[] verify() {
        return verify((_, _) -> {});
    }

    /** Also passes each hint that the verification happens to compute, with the index of its signature. */
    public boolean[] verify(ObjIntConsumer<SignatureHint> hintConsumer) {
        boolean[] valid = new boolean[entries.size()];
        if (valid.length >= MIN_VECTOR_BATCH_SIZE && SignatureSupport.requestVectorCode(valid.length)) {
            verifyInChunks(valid, producesHints ? hintConsumer : (_, _) -> {});
            return valid;
        }
        for (int index = 0; index < valid.length; index++) {
            valid[index] = entries.get(index).verify();
        }
        return valid;
    }

    private void verifyInChunks(boolean[] valid, ObjIntConsumer<SignatureHint> hintConsumer) {
        int chunkCount = Math.ceilDiv(valid.length, VectorBatchVerifier.MAX_BATCH_SIZE);
        int chunkSize = Math.ceilDiv(valid.length, chunkCount * VectorBatchVerifier.LANE_COUNT)
                * VectorBatchVerifier.LANE_COUNT;
        for (int start = 0; start < valid.length; start += chunkSize) {
            int firstIndex = start;
            boolean[] chunk = VERIFIER.get()
                    .verify(
                            entries.subList(start, Math.min(start + chunkSize, valid.length)),
                            (index, keyX, commitmentX) ->
                                    hintConsumer.accept(SignatureHint.of(keyX, commitmentX), firstIndex + index));
            System.arraycopy(chunk, 0, valid, start, chunk.length);
        }
    }
}
