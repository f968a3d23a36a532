package org.signonce.ledger.service;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.signonce.ledger.history.BlockLocation;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.PartitionState;
import org.signonce.ledger.state.StoredPaymentEvent;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.ledger.store.HistorySource;
import org.signonce.protocol.api.ledger.AcquirerFeedMethods;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.NoteQuery;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedPage;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/**
 * Answers the queries about all merchants of an acquirer. Their events are in most blocks, so the feed reads the blocks in
 * order, on a thread of its own, and needs no index.
 */
final class AcquirerFeedQueries {
    /** These three bound the work for one page. */
    private static final int MAX_DECODED_EVENTS = 32_768;

    private static final int MAX_BLOCKS = 8192;
    private static final int MAX_BATCHES_PER_STEP = 1024;
    /** With fewer blocks, the following batches are listed too. */
    private static final int MIN_BLOCKS = 256;

    /** The blocks from a query's start up to {@code end}, which is the end of the partition's entries unless {@code hasMore}. */
    private record BlockRange(List<BlockLocation> blocks, PaymentEvent.Position end, boolean hasMore) {}

    private record Candidates(List<StoredPaymentEvent> events, PaymentEvent.Position next, boolean hasMore) {}

    private enum Membership {
        OWN,
        FOREIGN,
        UNBOUND
    }

    private final Partition partition;
    private final HistoryLoader loader;
    private final MerchantLookup lookup;

    AcquirerFeedQueries(Partition partition, QueryScheduler scheduler, MerchantLookup lookup) {
        this.lookup = lookup;
        this.partition = partition;
        loader = partition.createLoader(scheduler);
    }

    void readFeed(AcquirerFeedQuery query, Consumer<CallResult<byte[]>> reply) {
        Consumer<BlockRange> decodeRange = range -> loader.<Candidates>readHistory(
                sources -> readCandidates(sources, query, range),
                CallResult.forwardFailure(reply, candidates -> filterCandidates(query, candidates, reply)));
        loader.<BlockRange>query(
                () -> new CallResult.Success<>(listBlocks(query.start())),
                CallResult.forwardFailure(
                        reply, range -> partition.getLog().awaitCommitted(() -> decodeRange.accept(range))));
    }

    void findNotes(List<NoteQuery> queries, Consumer<CallResult<List<List<String>>>> reply) {
        loader.query(
                () -> new CallResult.Success<>(DataNotLoaded.mapEach(queries, partition.getState()::findNotes)), reply);
    }

    /** Each step lists four times as many batches, so neither an idle year nor a busy batch takes long. */
    private BlockRange listBlocks(PaymentEvent.Position start) {
        PartitionState state = partition.getState();
        long openHeight = state.getClosedHeight() + 1;
        List<BlockLocation> blocks = new ArrayList<>();
        long height = Math.max(1, start.height());
        for (int step = 1; height <= openHeight; step *= 4) {
            if (step > MAX_BATCHES_PER_STEP || blocks.size() >= MIN_BLOCKS) {
                return new BlockRange(blocks, PaymentEvent.Position.createStartOfBatch(height), true);
            }
            List<Long> heights = LongStream.range(height, Math.min(height + step, openHeight + 1))
                    .boxed()
                    .toList();
            for (LongArrayList pointers : DataNotLoaded.mapEach(heights, state::getBlockPointers)) {
                for (int index = height == start.height() ? start.blockIndex() : 0; index < pointers.size(); index++) {
                    if (blocks.size() == MAX_BLOCKS) {
                        return new BlockRange(blocks, new PaymentEvent.Position(height, index, 0), true);
                    }
                    blocks.add(new BlockLocation(height, index, pointers.getLong(index)));
                }
                height++;
            }
        }
        var end = new PaymentEvent.Position(
                openHeight, state.getBlockPointers(openHeight).size(), 0);
        return new BlockRange(blocks, end.isBefore(start) ? start : end, false);
    }

    /** Runs off the event loop, and so cannot tell whose merchant a payee is. */
    private Candidates readCandidates(Supplier<HistorySource> sources, AcquirerFeedQuery query, BlockRange range) {
        Set<PublicKey> merchants = new HashSet<>(query.merchants());
        List<StoredPaymentEvent> events = new ArrayList<>();
        int decodedCount = 0;
        for (BlockLocation block : range.blocks()) {
            if (decodedCount >= MAX_DECODED_EVENTS) {
                return new Candidates(events, block.getPosition(0), true);
            }
            for (StoredPaymentEvent stored : StoredPaymentEvent.readBlock(
                    partition.getParameters().networkId(), sources.get(), block, /* includesCertificates= */ true)) {
                decodedCount++;
                PaymentEvent event = stored.event();
                if (event.spend().isMerchantPayment()
                        && (merchants.isEmpty()
                                || merchants.contains(event.spend().payee().key()))
                        && (query.kind() == null || query.kind() == event.kind())
                        && !event.position().isBefore(query.start())) {
                    if (events.size() == query.limit()) {
                        return new Candidates(events, event.position(), true);
                    }
                    events.add(stored);
                }
            }
        }
        return new Candidates(events, range.end(), range.hasMore());
    }

    /** Anyone can pay an unbound account, so the feed waits for a possible binding only if partition 0 cannot tell. */
    private void filterCandidates(AcquirerFeedQuery query, Candidates candidates, Consumer<CallResult<byte[]>> reply) {
        loader.<List<PublicKey>>query(
                () -> new CallResult.Success<>(candidates.events().stream()
                        .filter(this::mayPrecedeRegistration)
                        .map(stored -> stored.event().spend().payee().key())
                        .distinct()
                        .filter(payee -> partition.getView().getAccount(payee).reversalKey() == null)
                        .toList()),
                CallResult.forwardFailure(
                        reply,
                        payees -> lookup.classifyAccounts(
                                query.reversalKey(),
                                payees,
                                isOwnByPayee ->
                                        loader.query(() -> selectEvents(query, candidates, isOwnByPayee), reply))));
    }

    private CallResult<byte[]> selectEvents(
            AcquirerFeedQuery query, Candidates candidates, Map<PublicKey, Boolean> isOwnByPayee) {
        AcquirerStatus acquirer = partition.getView().findAcquirer(query.reversalKey());
        if (acquirer == null) {
            // An empty page would move the cursor past events that a new key does not reach yet.
            return new CallResult.Failure<>(ErrorCode.NOT_FOUND, "this partition knows no acquirer with reversalKey");
        }
        Map<PublicKey, Membership> memberships = new HashMap<>();
        isOwnByPayee.forEach((payee, isOwn) -> memberships.put(payee, isOwn ? Membership.OWN : Membership.FOREIGN));
        List<StoredPaymentEvent> selected = new ArrayList<>();
        for (StoredPaymentEvent stored : candidates.events()) {
            Membership membership = memberships.computeIfAbsent(
                    stored.event().spend().payee().key(), payee -> classifyPayee(acquirer, payee));
            if (membership == Membership.OWN) {
                selected.add(stored);
            } else if (membership == Membership.UNBOUND && mayPrecedeRegistration(stored)) {
                return encodePage(selected, stored.event().position(), false);
            }
        }
        return encodePage(selected, candidates.next(), candidates.hasMore());
    }

    private Membership classifyPayee(AcquirerStatus acquirer, PublicKey payee) {
        if (partition.getView().isAcquirerKey(acquirer.reversalKey(), payee)) {
            return Membership.OWN;
        }
        return partition.getView().getAccount(payee).reversalKey() == null ? Membership.UNBOUND : Membership.FOREIGN;
    }

    /**
     * A gateway accepts payments only for a registered merchant, but this partition may learn of that as late as in the next batch. The
     * submitter tells nothing, because any node may relay a gateway's certificate.
     */
    private boolean mayPrecedeRegistration(StoredPaymentEvent stored) {
        return stored.event().kind() != PaymentEvent.Kind.RETURNED
                && partition.getView().getArchive().getSealedHeight()
                        <= stored.event().position().height();
    }

    private CallResult<byte[]> encodePage(
            List<StoredPaymentEvent> stored, PaymentEvent.Position next, boolean hasMore) {
        PartitionState state = partition.getState();
        List<PaymentEvent> events = new ArrayList<>();
        DataNotLoaded.forEach(stored, item -> {
            if (!state.getReleasedTaps().isRepetition(item.event())) {
                events.add(item.resolveNonce(state));
            }
        });
        return new CallResult.Success<>(
                AcquirerFeedMethods.PAGE_CODEC.encode(new PaymentFeedPage(events, next, hasMore)));
    }
}
