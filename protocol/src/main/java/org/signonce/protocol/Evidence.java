package org.signonce.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** Two spends and one vote for each. If {@link #verify} is true, it proves that the votes' operator equivocated. */
public record Evidence(Spend firstSpend, Vote firstVote, Spend secondSpend, Vote secondVote) implements Encodable {
    public static final Codec<Evidence> CODEC = Codec.of(Evidence::readFrom);
    private static final int VERSION = 1;

    public Evidence {
        if (!firstVote.spendId().equals(firstSpend.id())
                || !secondVote.spendId().equals(secondSpend.id())) {
            throw new IllegalArgumentException("each vote of the evidence must be for its spend");
        }
    }

    /** Returns verified evidence against each operator that has a valid vote in both certificates, if they conflict. */
    public static List<Evidence> extract(Certificate first, Certificate second) {
        Map<PublicKey, Evidence> evidenceByOperator = new LinkedHashMap<>();
        for (Vote firstVote : first.votes()) {
            for (Vote secondVote : second.votes()) {
                Evidence evidence = new Evidence(first.spend(), firstVote, second.spend(), secondVote);
                if (evidence.verify()) {
                    evidenceByOperator.putIfAbsent(evidence.operator(), evidence);
                }
            }
        }
        return List.copyOf(evidenceByOperator.values());
    }

    public static Evidence readFrom(ByteReader reader) {
        reader.expectVersion("evidence", VERSION);
        Spend first = Spend.readFrom(reader);
        Spend second = Spend.readFrom(reader);
        List<List<Vote>> votes = VoteSection.read(reader, List.of(first.id(), second.id()));
        for (List<Vote> spendVotes : votes) {
            Arguments.requireInRange("vote count of a spend in evidence", spendVotes.size(), 1, 1);
        }
        return new Evidence(first, votes.get(0).getFirst(), second, votes.get(1).getFirst());
    }

    public PublicKey operator() {
        return firstVote.operator();
    }

    /** Returns whether the spends conflict and one operator validly signed both. It needs no network access. */
    public boolean verify() {
        return operator().equals(secondVote.operator())
                && firstSpend.conflictsWith(secondSpend)
                && firstVote.verify()
                && secondVote.verify();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).write(firstSpend).write(secondSpend);
        VoteSection.write(writer, List.of(List.of(firstVote), List.of(secondVote)));
    }
}
