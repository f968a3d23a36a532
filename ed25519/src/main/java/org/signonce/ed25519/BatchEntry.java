package org.signonce.ed25519;

import org.jspecify.annotations.Nullable;

/** One signature of a 32-byte message. The names in parentheses are those of RFC 8032. */
public interface BatchEntry {
    /** Returns the public key (A). The caller has excluded non-canonical and small-order keys. */
    Encoding getKeyPoint();

    Encoding getMessage();

    /** Returns the first half of the signature (R). */
    Encoding getCommitment();

    /** Returns the second half of the signature (S). */
    Encoding getScalar();

    /** Returns the claimed x coordinate of A, which the verifier checks, or null. */
    @Nullable
    Encoding getKeyHint();

    /** Returns the claimed x coordinate of R, which the verifier checks, or null. */
    @Nullable
    Encoding getCommitmentHint();
}
