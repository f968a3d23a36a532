package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Selects the one gateway of a group that counts a claim against bonds in its metrics, although several may get a receipt for it. A partition
 * can make two count it, and a crash none.
 */
public final class ClaimElection {
    private static final int MAX_CLAIMS = 1 << 16;

    /** Returns those of the claims that an earlier election has covered. */
    private static final Method<Announcement, List<Hash>> ANNOUNCE = new Method<>(
            474,
            "gateway.announce_claims",
            Access.SAME_ORGANIZATION,
            Codec.of(Announcement::readFrom),
            Hash.CODEC.toListCodec("claim count", MAX_CLAIMS));

    /** Exceeds the time in which an announcement reaches the peers. */
    private static final Duration ELECTION_DELAY = Duration.ofSeconds(1);

    private static final int NO_CANDIDATE = -1;

    private record Announcement(int member, List<Hash> spendIds) implements Encodable {
        static Announcement readFrom(ByteReader reader) {
            return new Announcement(
                    reader.readBoundedInt("member index", GroupMembership.MAX_MEMBERS - 1),
                    reader.readList("claim count", MAX_CLAIMS, Hash::readFrom));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(member).writeList(spendIds);
        }
    }

    private final Environment environment;
    private final GroupMembership membership;

    /** For each recent claim, the lowest member that has announced it, or {@link #NO_CANDIDATE} once its election is over. */
    private final SequencedMap<Hash, Integer> candidatesBySpend = new LinkedHashMap<>();

    public ClaimElection(Environment environment, GroupMembership membership) {
        this.environment = environment;
        this.membership = membership;
    }

    public void start() {
        environment.getNetwork().register(ANNOUNCE, (_, announcement, responder) -> {
            addCandidate(announcement.member, announcement.spendIds, () -> {});
            responder.respond(announcement.spendIds.stream()
                    .filter(spendId -> candidatesBySpend.getOrDefault(spendId, 0) == NO_CANDIDATE)
                    .toList());
        });
    }

    /** Runs {@code onElected} for each claim that this gateway is to count: it has the lowest index of those that announce it at about this time. */
    public void announceClaims(List<Hash> spendIds, Runnable onElected) {
        List<Hash> unknownIds = new ArrayList<>(spendIds);
        unknownIds.removeIf(candidatesBySpend::containsKey);
        if (unknownIds.isEmpty()) {
            return;
        }
        addCandidate(membership.ownIndex(), unknownIds, onElected);
        Announcement announcement = new Announcement(membership.ownIndex(), unknownIds);
        for (Endpoint peer : membership.listPeers()) {
            environment.getNetwork().call(peer, ANNOUNCE, announcement, ELECTION_DELAY, result -> {
                if (result instanceof CallResult.Success<List<Hash>>(List<Hash> coveredIds)) {
                    coveredIds.forEach(spendId -> candidatesBySpend.replace(spendId, NO_CANDIDATE));
                }
            });
        }
    }

    private void addCandidate(int member, List<Hash> spendIds, Runnable onElected) {
        spendIds.forEach(spendId -> candidatesBySpend.merge(spendId, member, Math::min));
        while (candidatesBySpend.size() > MAX_CLAIMS) {
            candidatesBySpend.pollFirstEntry();
        }
        environment.schedule(
                ELECTION_DELAY,
                () -> spendIds.forEach(spendId -> {
                    if (candidatesBySpend.replace(spendId, member, NO_CANDIDATE)) {
                        onElected.run();
                    }
                }));
    }
}
