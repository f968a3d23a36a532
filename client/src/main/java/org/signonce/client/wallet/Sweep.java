package org.signonce.client.wallet;

import java.util.List;

/**
 * The result of moving a wallet's funds to another key.
 *
 * @param movedAmount what this call has moved. The part from locks can pay at once; the rest reaches the new key's account
 * @param remainingAmount what may still be or become the old key's; repeat the sweep until it is 0
 * @param waits what the remaining funds wait for
 */
public record Sweep(long movedAmount, long remainingAmount, List<Wait> waits) {}
