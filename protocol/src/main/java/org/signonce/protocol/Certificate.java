package org.signonce.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * A signed spend and votes for it. It proves a payment only once {@link SpendValidator} has found a quorum in it. Its
 * identity is the spend ID: another subset of votes is the same certificate.
 */
public record Certificate(SignedSpend signedSpend, List<Vote> votes) implements Encodable {
    public static final int MAX_VOTES = 2 * Committee.MAX_SIZE;
    public static final Codec<Certificate> CODEC = Codec.of(Certificate::readFrom);

    public Certificate {
        if (votes instanceof VoteList shared) {
            requireSameSpend(shared.getSpendId(), signedSpend);
        } else {
            votes = List.copyOf(votes);
            Arguments.requireInRange("vote count", votes.size(), 0, MAX_VOTES);
            for (Vote vote : votes) {
                requireSameSpend(vote.spendId(), signedSpend);
            }
        }
    }

    private static void requireSameSpend(Hash votedId, SignedSpend signedSpend) {
        if (!votedId.equals(signedSpend.id())) {
            throw new IllegalArgumentException("vote is for spend %s, not %s".formatted(votedId, signedSpend.id()));
        }
    }

    /** Reads a bundle of one certificate. */
    public static Certificate readFrom(ByteReader reader) {
        if (reader.peekByte() != CertificateBundle.VERSION) {
            throw new DecodeException("certificate version must be 1, got " + reader.peekByte());
        }
        List<Certificate> certificates = CertificateBundle.readFrom(reader).certificates();
        Arguments.requireInRange("certificate count", certificates.size(), 1, 1);
        return certificates.getFirst();
    }

    public Spend spend() {
        return signedSpend.spend();
    }

    public Hash id() {
        return signedSpend.id();
    }

    /** Returns the members of {@code committee} with a valid vote. */
    public MemberSet findVoters(Committee committee) {
        if (votes instanceof VoteList shared) {
            return shared.findVoters(committee);
        }
        long voterBits = 0;
        for (Vote vote : votes) {
            int member = vote.root().findMemberIndex(committee);
            voterBits |= member >= 0 && vote.verify() ? MemberSet.of(member).bits() : 0;
        }
        return new MemberSet(voterBits);
    }

    /** Passes the trees of the votes and the index of this spend's leaf to {@code consumer}, some of them repeatedly. */
    public void forEachLeaf(ObjIntConsumer<VoteTree> consumer) {
        if (votes instanceof VoteList shared) {
            shared.forEachLeaf((signed, leafIndex) -> consumer.accept(signed.tree(), leafIndex));
        } else {
            votes.forEach(vote -> consumer.accept(vote.root().tree(), vote.leafIndex()));
        }
    }

    /** Returns this certificate with only the first valid vote of each member of {@code committee}. */
    public Certificate retainValidVotes(Committee committee) {
        List<Vote> retained = new ArrayList<>();
        BitSet voters = new BitSet();
        for (Vote vote : votes) {
            int member = vote.root().findMemberIndex(committee);
            if (member >= 0 && !voters.get(member) && vote.verify()) {
                voters.set(member);
                retained.add(vote);
            }
        }
        return new Certificate(signedSpend, retained);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(new CertificateBundle(List.of(this)));
    }
}
