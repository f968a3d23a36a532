package org.signonce.ledger.state.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.store.LruCache;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.MovementPage;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** A {@link MovementPage} whose payments have not yet been read from the log. */
public record StoredMovementPage(PublicKey account, long newestIndex, long netAmount, List<Entry> entries) {
    record Entry(long height, StoredMovement movement) {}

    /** It touches no partition state, so any thread may call it. */
    public MovementPage expand(NetworkId networkId, LongFunction<byte[]> commandReader) {
        // The payments of one bundle are adjacent.
        LruCache<List<SignedSpend>> bundles = new LruCache<>(1);
        List<MovementPage.Entry> expanded = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            AccountMovement movement = switch (entry.movement()) {
                case StoredMovement.Inline inline -> inline.movement();
                case StoredMovement.Payment payment -> {
                    Spend spend = bundles.getOrLoad(
                                    payment.logPosition(),
                                    position -> readSpends(networkId, commandReader.apply(position)))
                            .get(payment.bundleIndex())
                            .spend();
                    yield payment.isClaimed()
                            ? AccountMovement.ofClaimedPayment(spend, payment.amount())
                            : AccountMovement.ofPayment(spend);
                }
            };
            expanded.add(new MovementPage.Entry(entry.height(), movement));
        }
        return new MovementPage(account, newestIndex, netAmount, expanded);
    }

    public static List<SignedSpend> readSpends(NetworkId networkId, byte[] command) {
        return ((Command.SettleCertificates) Command.CODEC.decode(networkId, command)).spends();
    }
}
