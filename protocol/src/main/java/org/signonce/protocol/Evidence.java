package org.signonce.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** A vote and a second signature that contradicts it. If {@link #verify} is true, their operator has equivocated. */
public sealed interface Evidence extends Encodable {
    Codec<Evidence> CODEC = Codec.of(Evidence::readFrom);

    Spend firstSpend();

    Vote firstVote();

    /** Returns the ID of the spend or statement that contradicts the first vote. */
    Hash getSecondId();

    /** Returns whether no honest operator can sign both parts. It verifies no signature. */
    boolean isContradiction();

    /** Returns whether the parts contradict each other and one operator validly signed both. It needs no network access. */
    boolean verify();

    default PublicKey operator() {
        return firstVote().operator();
    }

    /** Returns verified evidence against each operator that has a valid vote in both certificates, if they conflict. */
    static List<Evidence> extract(Certificate first, Certificate second) {
        return selectVerified(first.votes().stream()
                .flatMap(firstVote -> second.votes().stream()
                        .map(secondVote -> new DoubleVote(first.spend(), firstVote, second.spend(), secondVote))));
    }

    /** Returns verified evidence against each voter of {@code certificate} whose statement denies its spend. */
    static List<Evidence> extract(Certificate certificate, List<Statement> statements) {
        return selectVerified(certificate.votes().stream()
                .flatMap(vote ->
                        statements.stream().map(statement -> new DeniedVote(certificate.spend(), vote, statement))));
    }

    static Evidence readFrom(ByteReader reader) {
        int version = reader.readByte();
        return switch (version) {
            case DoubleVote.VERSION -> {
                Spend first = Spend.readFrom(reader);
                Spend second = Spend.readFrom(reader);
                List<Vote> votes = readVotes(reader, List.of(first.id(), second.id()));
                yield new DoubleVote(first, votes.getFirst(), second, votes.getLast());
            }
            case DeniedVote.VERSION -> {
                Spend spend = Spend.readFrom(reader);
                yield new DeniedVote(
                        spend, readVotes(reader, List.of(spend.id())).getFirst(), Statement.readFrom(reader));
            }
            default -> throw new DecodeException("evidence version must be 1 or 2, got " + version);
        };
    }

    private static List<Evidence> selectVerified(Stream<Evidence> candidates) {
        Map<PublicKey, Evidence> evidenceByOperator = new LinkedHashMap<>();
        candidates
                .filter(Evidence::verify)
                .forEachOrdered(evidence -> evidenceByOperator.putIfAbsent(evidence.operator(), evidence));
        return List.copyOf(evidenceByOperator.values());
    }

    private static List<Vote> readVotes(ByteReader reader, List<Hash> spendIds) {
        List<List<Vote>> votes = VoteSection.read(reader, spendIds);
        for (List<Vote> spendVotes : votes) {
            Arguments.requireInRange("vote count of a spend in evidence", spendVotes.size(), 1, 1);
        }
        return votes.stream().map(List::getFirst).toList();
    }

    private static void requireVoteFor(Spend spend, Vote vote) {
        if (!vote.spendId().equals(spend.id())) {
            throw new IllegalArgumentException("each vote of the evidence must be for its spend");
        }
    }

    /** Votes for two conflicting spends. */
    record DoubleVote(Spend firstSpend, Vote firstVote, Spend secondSpend, Vote secondVote) implements Evidence {
        private static final int VERSION = 1;

        public DoubleVote {
            requireVoteFor(firstSpend, firstVote);
            requireVoteFor(secondSpend, secondVote);
        }

        @Override
        public Hash getSecondId() {
            return secondSpend.id();
        }

        @Override
        public boolean isContradiction() {
            return firstSpend.conflictsWith(secondSpend);
        }

        @Override
        public boolean verify() {
            return operator().equals(secondVote.operator())
                    && isContradiction()
                    && firstVote.verify()
                    && secondVote.verify();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(VERSION).write(firstSpend).write(secondSpend);
            VoteSection.write(writer, List.of(List.of(firstVote), List.of(secondVote)));
        }
    }

    /** A vote and a statement that denies its spend. Programs of version 0.2.0 cannot decode it. */
    record DeniedVote(Spend firstSpend, Vote firstVote, Statement statement) implements Evidence {
        private static final int VERSION = 2;

        public DeniedVote {
            requireVoteFor(firstSpend, firstVote);
        }

        @Override
        public Hash getSecondId() {
            return statement.computeId();
        }

        @Override
        public boolean isContradiction() {
            return statement.deniesSpend(firstSpend);
        }

        @Override
        public boolean verify() {
            return operator().equals(statement.operator())
                    && isContradiction()
                    && firstVote.verify()
                    && statement.verify();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            VoteSection.write(writer.writeByte(VERSION).write(firstSpend), List.of(List.of(firstVote)));
            writer.write(statement);
        }
    }
}
