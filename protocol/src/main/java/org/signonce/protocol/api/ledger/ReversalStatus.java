package org.signonce.protocol.api.ledger;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.guarantor.ReversalProof;

/**
 * A spend's status with the proof of its reversal.
 *
 * @param proof null if the spend is not reversed
 */
public record ReversalStatus(SpendStatus status, @Nullable ReversalProof proof) {}
