package org.signonce.client.terminal;

/**
 * Where the time of an accepted tap went, as its terminal sees it.
 *
 * @param intentLogNanos from the submission until the intent is durable
 * @param roundTripNanos from the first request to a gateway until the acceptance, with all retries
 * @param acceptanceLogNanos until the acceptance is durable
 */
public record TapStages(long intentLogNanos, long roundTripNanos, long acceptanceLogNanos) {}
