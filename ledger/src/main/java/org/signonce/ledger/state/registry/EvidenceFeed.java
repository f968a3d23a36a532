package org.signonce.ledger.state.registry;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** The evidence that this partition has found or received, in order and without duplicates. */
public final class EvidenceFeed {
    private static final Domain KEY_DOMAIN = new Domain("ledger/evidence-key");

    private final NetworkId networkId;
    private final HistoryFile history;
    private final HistoryIndex historyIndex;
    private final RegistryReplica registry;
    private final OpenBatch batch;
    private LongArrayList pointers = new LongArrayList();

    public EvidenceFeed(
            NetworkId networkId,
            HistoryFile history,
            HistoryIndex historyIndex,
            RegistryReplica registry,
            OpenBatch batch) {
        this.networkId = networkId;
        this.history = history;
        this.historyIndex = historyIndex;
        this.registry = registry;
        this.batch = batch;
    }

    public int getSize() {
        return pointers.size();
    }

    public List<Evidence> read(long firstIndex, int maxCount) {

        int fromIndex = (int) Math.min(firstIndex, pointers.size());
        return DataNotLoaded.mapEach(
                pointers.subList(fromIndex, Math.min(pointers.size(), fromIndex + maxCount)),
                pointer -> Evidence.CODEC.decode(networkId, history.read(pointer)));
    }

    /** Publishes verified {@code evidence}, unless it repeats an operator and a pair of spends, and convicts. */
    public Decision publish(Evidence evidence) {
        if (!registry.isOperator(evidence.operator())) {
            return batch.decide(Outcome.UNKNOWN_OPERATOR);
        }
        Hash key = computeKey(evidence);
        Decision decision = historyIndex.find(HistoryIndex.Kind.EVIDENCE, key, Decision::readFrom);
        if (decision == null) {
            decision = batch.decide(Outcome.APPLIED);
            historyIndex.put(HistoryIndex.Kind.EVIDENCE, key, decision);
            pointers.add(history.append(evidence.encode()));
            if (registry.convict(evidence)) {
                batch.broadcast(new Credit.Conviction(evidence));
            }
        }
        return decision;
    }

    /** Loads what {@link #publish} reads. */
    public void prefetchDecision(Evidence evidence) {
        historyIndex.prefetch(HistoryIndex.Kind.EVIDENCE, computeKey(evidence));
    }

    private Hash computeKey(Evidence evidence) {
        return computeKey(evidence.operator(), evidence.firstSpend().id(), evidence.getSecondId());
    }

    public Hash computeKey(PublicKey operator, Hash firstSpendId, Hash secondSpendId) {
        List<Hash> spendIds = Stream.of(firstSpendId, secondSpendId).sorted().toList();
        return networkId.hash(KEY_DOMAIN, new ByteWriter().write(operator).writeList(spendIds));
    }

    public void save(ByteWriter writer) {
        SnapshotParts.writePointers(writer, pointers);
        // The format has a second list, which releases before 0.5.0 served to programs of 0.2.0.
        SnapshotParts.writePointers(writer, new LongArrayList());
    }

    public void restore(ByteReader reader, int rulesVersion) {
        pointers = SnapshotParts.readPointers(reader);
        if (rulesVersion >= 3) {
            SnapshotParts.readPointers(reader);
        }
    }
}
