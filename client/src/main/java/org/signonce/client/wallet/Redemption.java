package org.signonce.client.wallet;

import org.signonce.protocol.crypto.Hash;

/**
 * A redemption that the ledger holds.
 *
 * @param id that of its operation, which the operator's list shows too
 * @param isRepeated whether an earlier call has made it
 */
public record Redemption(Hash id, long height, boolean isRepeated) {}
