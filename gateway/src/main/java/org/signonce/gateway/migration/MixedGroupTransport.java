package org.signonce.gateway.migration;

import static org.signonce.gateway.store.PaymentIdEntries.ABSENT;
import static org.signonce.gateway.store.PaymentIdEntries.CONTESTED;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.signonce.gateway.migration.FingerprintMethods.AssigningRecord;
import org.signonce.gateway.migration.FingerprintMethods.Page;
import org.signonce.gateway.migration.FingerprintMethods.PageRequest;
import org.signonce.gateway.migration.FingerprintMethods.Update;
import org.signonce.gateway.replication.GroupMembership;
import org.signonce.gateway.replication.HomeMethods.AgreementRequest;
import org.signonce.gateway.replication.HomeMethods.CopyPurpose;
import org.signonce.gateway.replication.HomeMethods.CopyReply;
import org.signonce.gateway.replication.HomeMethods.CopyRequest;
import org.signonce.gateway.replication.MemberStatus;
import org.signonce.gateway.replication.PaymentIdHomes;
import org.signonce.gateway.replication.PeerTransport;
import org.signonce.gateway.store.CertificateStore;
import org.signonce.gateway.store.JournalCursor;
import org.signonce.gateway.store.JournalPage;
import org.signonce.gateway.store.Outbox;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/**
 * Lets gateways of 0.4.0 and of this release form one home, in layout 0. A gateway of 0.4.0 also assigns an ID once and needs one peer's
 * durable agreement, but sends its entries with an outbox record, and takes no part in a hand-over.
 *
 * <p>Across groups, an upgraded gateway assigns each ID at a majority of every group, and answers the comparisons of older gateways.
 */
public final class MixedGroupTransport extends PeerTransport {
    /** A caller of 0.4.0 would take {@code UNKNOWN_METHOD} from these as proof that this gateway knows nothing. */
    private static final List<Integer> UNAVAILABLE_METHOD_IDS = List.of(416, 442, 443);

    private static final int MAX_ENTRIES_PER_RECORD = 8192;

    private final GroupMembership membership;
    private final Outbox outbox;
    private final CertificateStore certificates;

    /** The peers that lacked this release's method at the last periodic copy. */
    private final Set<Endpoint> oldPeers = new HashSet<>();

    private final Map<Endpoint, PageRequest> nextRequestsByPeer = new HashMap<>();

    public MixedGroupTransport(
            Network network, GroupMembership membership, Outbox outbox, CertificateStore certificates) {
        super(network);
        this.membership = membership;
        this.outbox = outbox;
        this.certificates = certificates;
    }

    /** Serves the calls of peers of 0.4.0. */
    public void start(PaymentIdHomes homes) {
        network.register(
                FingerprintMethods.REPLICATE, (_, request, responder) -> handleRecord(homes, request, responder));
        network.register(FingerprintMethods.CHECK, (_, request, responder) -> {
            var entries = new PaymentIdEntries(request.keysAndValues());
            PaymentIdEntries contradicted =
                    entries.select(index -> homes.holdsOtherSpend(entries.getKey(index), entries.getValue(index)));
            responder.respond(new FingerprintMethods.Entries(contradicted.keysAndValues()));
        });
        network.register(FingerprintMethods.SHARE, (_, update, responder) -> {
            responder.respond(Empty.INSTANCE);
            // A peer that gets no such calls takes itself for isolated, and then asks the ledger about each payment.
            if (!update.pages().isEmpty()
                    && update.memberIndex() < membership.members().size()) {
                Update reply = new Update(membership.ownIndex(), 0, List.of());
                network.call(
                        membership.members().get(update.memberIndex()),
                        FingerprintMethods.SHARE,
                        reply,
                        CALL_TIMEOUT,
                        _ -> {});
            }
        });
        Codec<Empty> ignoredRequest = new Codec<>((_, _) -> {}, reader -> {
            reader.skip(reader.getRemaining());
            return Empty.INSTANCE;
        });
        for (int id : UNAVAILABLE_METHOD_IDS) {
            network.register(
                    new Method<>(id, "gateway.retired_" + id, Access.SAME_ORGANIZATION, ignoredRequest, Empty.CODEC),
                    (_, _, responder) -> responder.fail(ErrorCode.UNAVAILABLE, "upgrade the calling gateway"));
        }
    }

    @Override
    protected void requestAgreement(
            Endpoint peer, AgreementRequest request, Consumer<CallResult<PaymentIdEntries>> callback) {
        PaymentIdEntries entries = request.entries();
        if (oldPeers.contains(peer) && request.layout() == 0 && entries.getCount() <= MAX_ENTRIES_PER_RECORD) {
            requestOldAgreement(peer, entries, callback);
        } else {
            super.requestAgreement(peer, request, callback);
        }
    }

    @Override
    protected void assignAtOldGroup(
            List<Endpoint> members, PaymentIdEntries entries, IntConsumer onDecided, Runnable onFinished) {
        int[] agreementCounts = new int[entries.getCount()];
        Set<Endpoint> awaitedMembers = new HashSet<>(members);
        for (Endpoint member : members) {
            // Without a heartbeat, the member would keep the empty record as unfinished work.
            outbox.sendHeartbeat(member);
            requestOldAgreement(member, entries, result -> {
                if (result instanceof CallResult.Success<PaymentIdEntries>(PaymentIdEntries agreed)) {
                    IntStream.range(0, entries.getCount())
                            .filter(index -> agreed.getValue(index) == entries.getValue(index)
                                    && ++agreementCounts[index] == members.size() / 2 + 1)
                            .forEach(onDecided);
                }
                if (awaitedMembers.remove(member) && awaitedMembers.isEmpty()) {
                    onFinished.run();
                }
            });
        }
    }

    private void requestOldAgreement(
            Endpoint peer, PaymentIdEntries entries, Consumer<CallResult<PaymentIdEntries>> callback) {
        // That release has no read-only question, so a free key gets no agreement.
        IntPredicate hasSpend = index -> entries.getValue(index) != ABSENT && entries.getValue(index) != CONTESTED;
        AssigningRecord record = new AssigningRecord(certificates.createEmptyRecord(), entries.select(hasSpend));
        network.call(peer, FingerprintMethods.REPLICATE, record, CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<PaymentIdEntries>(PaymentIdEntries conflicts)
                    && conflicts.getCount() > 0) {
                repeatWithoutConflicts(peer, entries, conflicts, callback);
            } else {
                callback.accept(result.map(_ -> contestUnless(entries, hasSpend)));
            }
        });
    }

    /** The peer has fsynced none of the entries, so the others need another call. */
    private void repeatWithoutConflicts(
            Endpoint peer,
            PaymentIdEntries entries,
            PaymentIdEntries conflicts,
            Consumer<CallResult<PaymentIdEntries>> callback) {
        LongSet keys = new LongOpenHashSet();
        IntStream.range(0, conflicts.getCount()).forEach(index -> keys.add(conflicts.getKey(index)));
        PaymentIdEntries remaining = contestUnless(entries, index -> !keys.contains(entries.getKey(index)));
        requestOldAgreement(peer, remaining, callback);
    }

    @Override
    protected void requestCopy(Endpoint peer, CopyRequest request, Consumer<CallResult<CopyReply>> callback) {
        super.requestCopy(peer, request, result -> {
            if (result instanceof CallResult.Failure<CopyReply> failure && failure.code() == ErrorCode.UNKNOWN_METHOD) {
                oldPeers.add(peer);
                copyFromOldPeer(peer, request, callback);
            } else {
                oldPeers.removeIf(old -> old.equals(peer) && result instanceof CallResult.Success);
                callback.accept(result);
            }
        });
    }

    /** Such a peer is copied only in a recovery. Afterwards its answer just shows that it runs. */
    private void copyFromOldPeer(Endpoint peer, CopyRequest request, Consumer<CallResult<CopyReply>> callback) {
        if (request.purpose() != CopyPurpose.RECOVER) {
            callback.accept(
                    new CallResult.Success<>(createReply(PaymentIdEntries.NONE, true, PaymentIdStore.NO_LAYOUT)));
            return;
        }
        PageRequest pageRequest = nextRequestsByPeer.getOrDefault(peer, PageRequest.FIRST);
        network.call(
                peer,
                FingerprintMethods.COPY,
                pageRequest,
                CALL_TIMEOUT,
                result -> callback.accept(result.map(page -> translatePage(peer, page))));
    }

    /** The old value for a contested key differs from this release's only in the lowest bit, which a merge ignores. */
    private CopyReply translatePage(Endpoint peer, Page page) {
        PageRequest next = page.nextRequest();
        boolean isLast = next == null || next.tableIndex() > 0;
        nextRequestsByPeer.put(peer, next == null || isLast ? PageRequest.FIRST : next);
        return createReply(new PaymentIdEntries(page.keysAndValues()), isLast, 0);
    }

    private static CopyReply createReply(PaymentIdEntries entries, boolean isLast, int layout) {
        return new CopyReply(
                new JournalPage(entries, JournalCursor.START, isLast),
                new MemberStatus(false, MemberStatus.NO_HOLDER, layout, 0, 0),
                false,
                false);
    }

    private void handleRecord(PaymentIdHomes homes, AssigningRecord request, Responder<PaymentIdEntries> responder) {
        PaymentIdEntries all = request.entries();
        PaymentIdEntries entries = all.select(index -> all.getKey(index) != all.getValue(index));
        // The caller is not named, so a member that is bound to any holder refuses.
        homes.agreeOnEntries(
                new AgreementRequest(MemberStatus.NO_HOLDER, 0, entries),
                CallResult.forwardFailure(
                        (CallResult<PaymentIdEntries> failure) -> failure.sendTo(responder), assigned -> {
                            PaymentIdEntries conflicts =
                                    assigned.select(index -> assigned.getValue(index) != entries.getValue(index));
                            if (conflicts.getCount() == 0) {
                                outbox.storeCopy(request.record(), responder, conflicts);
                            } else {
                                responder.respond(conflicts);
                            }
                        }));
    }

    private static PaymentIdEntries contestUnless(PaymentIdEntries entries, IntPredicate condition) {
        PaymentIdEntries result = PaymentIdEntries.allocate(entries.getCount());
        for (int index = 0; index < entries.getCount(); index++) {
            result.setEntry(index, entries.getKey(index), condition.test(index) ? entries.getValue(index) : CONTESTED);
        }
        return result;
    }
}
