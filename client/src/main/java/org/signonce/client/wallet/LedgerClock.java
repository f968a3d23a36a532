package org.signonce.client.wallet;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.runtime.Environment;

/**
 * The newest ledger time that a wallet has seen, and its own clocks at that moment. Whatever moves coins or deletes a record
 * is decided by ledger time. An estimate only serves while the wallet is offline, and the next refresh corrects it.
 *
 * @param monotonicMillis null if an earlier process has read the ledger time
 */
record LedgerClock(
        long ledgerTimeMillis, long wallMillis, @Nullable Long monotonicMillis) implements Encodable {
    static LedgerClock readFrom(ByteReader reader) {
        return new LedgerClock(reader.readVarint(), reader.readLong(), null);
    }

    /** Within one batch interval, a repeated {@code timeMillis} does not set the estimate back. */
    LedgerClock observeTime(long timeMillis, long batchIntervalMillis, Environment environment) {
        long elapsedMillis = timeMillis == ledgerTimeMillis
                ? Math.clamp(estimateTimeMillis(environment) - timeMillis, 0, batchIntervalMillis)
                : 0;
        return new LedgerClock(
                timeMillis,
                environment.getWallMillis() - elapsedMillis,
                environment.getMonotonicMillis() - elapsedMillis);
    }

    /** Uses both clocks, because the wall clock can step back and the monotonic one stops while the device is suspended. */
    long estimateTimeMillis(Environment environment) {
        return Math.max(
                estimateWithoutWallClock(environment), ledgerTimeMillis + environment.getWallMillis() - wallMillis);
    }

    /** Misses the time for which the wallet was closed or suspended. */
    long estimateWithoutWallClock(Environment environment) {
        return ledgerTimeMillis + (monotonicMillis == null ? 0 : environment.getMonotonicMillis() - monotonicMillis);
    }

    /** If neither clock tells the elapsed time, the release delay of a spend starts at the next refresh. */
    long estimateSigningTimeMillis(Environment environment) {
        return monotonicMillis == null && environment.getWallMillis() < wallMillis
                ? Long.MAX_VALUE
                : estimateTimeMillis(environment);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(ledgerTimeMillis).writeLong(wallMillis);
    }
}
