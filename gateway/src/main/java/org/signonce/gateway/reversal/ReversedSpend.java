package org.signonce.gateway.reversal;

import java.util.List;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;

/** A spend with the proofs of its locks. {@code locks} is empty if the ledger has to supply them. */
public record ReversedSpend(SignedSpend signedSpend, List<ProvenLock> locks) {}
