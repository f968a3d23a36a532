package org.signonce.gateway.outbox;

import org.signonce.gateway.group.PaymentIdClaims;

/**
 * How the write of a new record ended.
 *
 * @param isDurable whether the record is durable on two gateways
 * @param conflicts the assignments that contradict its claims; none if it is durable
 * @param mayHaveCopy whether a peer may hold the record, and so may process it
 */
record WriteResult(boolean isDurable, PaymentIdClaims conflicts, boolean mayHaveCopy) {}
