package org.signonce.protocol;

import java.util.List;
import java.util.stream.IntStream;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SignatureBatch;
import org.signonce.protocol.crypto.SigningKey;

/**
 * An operator's signed list of exact records of one lock. An entry denies every spend with another ID at its coins. Coins
 * without an entry deny nothing, inside {@code range} too.
 *
 * @param range the coins whose release was requested
 * @param entries sorted and disjoint; each overlaps {@code range}
 */
public record Statement(NetworkId networkId, PublicKey operator, Input range, List<Entry> entries, Signature signature)
        implements Encodable {
    public static final int MAX_ENTRIES = 32;
    public static final Codec<Statement> CODEC = Codec.of(Statement::readFrom);

    /** The ID of a record that names no spend, and so denies all. */
    public static final Hash RELEASED = new Hash(-1, -1, -1, -1);

    private static final Domain DOMAIN = new Domain("statement");

    /** The exact record of the coins {@code [start, end)}. */
    public record Entry(long start, long end, Hash spendId) implements Encodable {
        public Entry {
            Arguments.requireInRange("entry start", start, 0, end - 1);
        }

        static Entry readFrom(ByteReader reader) {
            long start = reader.readVarint();
            return new Entry(start, Math.addExact(start, reader.readVarint()), Hash.readFrom(reader));
        }

        public boolean overlaps(long otherStart, long otherEnd) {
            return start < otherEnd && otherStart < end;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(start).writeVarint(end - start).write(spendId);
        }
    }

    public Statement {
        entries = List.copyOf(entries);
        Arguments.requireInRange("entry count", entries.size(), 0, MAX_ENTRIES);
        long previousEnd = 0;
        for (Entry entry : entries) {
            Arguments.requireInRange("entry start", entry.start, previousEnd, range.end() - 1);
            Arguments.requireInRange("entry end", entry.end, range.offset() + 1, Long.MAX_VALUE);
            previousEnd = entry.end;
        }
    }

    public static Statement sign(NetworkId networkId, Input range, List<Entry> entries, SigningKey operatorKey) {
        return new Statement(
                networkId,
                operatorKey.getPublicKey(),
                range,
                entries,
                operatorKey.sign(computeDigest(networkId, range, entries)));
    }

    public static Statement readFrom(ByteReader reader) {
        return new Statement(
                reader.getNetworkId(),
                PublicKey.readFrom(reader),
                Input.readFrom(reader),
                reader.readList("entry count", MAX_ENTRIES, Entry::readFrom),
                Signature.readFrom(reader));
    }

    private static Hash computeDigest(NetworkId networkId, Input range, List<Entry> entries) {
        return networkId.hash(DOMAIN, new ByteWriter().write(range).writeList(entries));
    }

    /** Returns the hash that the operator signs. */
    public Hash computeId() {
        return computeDigest(networkId, range, entries);
    }

    public boolean verify() {
        return operator.verify(computeId(), signature);
    }

    /** Returns the {@code statements} whose signatures are valid, in their order. They are verified in one batch. */
    public static List<Statement> selectValid(List<Statement> statements) {
        SignatureBatch batch = new SignatureBatch();
        statements.forEach(statement -> batch.add(statement.operator, statement.computeId(), statement.signature));
        boolean[] valid = batch.verify();
        return IntStream.range(0, valid.length)
                .filter(index -> valid[index])
                .mapToObj(statements::get)
                .toList();
    }

    public boolean deniesSpend(Spend spend) {
        return spend.inputs().stream()
                .filter(input -> input.lockId().equals(range.lockId()))
                .anyMatch(input -> entries.stream()
                        .anyMatch(entry ->
                                entry.overlaps(input.offset(), input.end()) && !entry.spendId.equals(spend.id())));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(operator).write(range).writeList(entries).write(signature);
    }
}
