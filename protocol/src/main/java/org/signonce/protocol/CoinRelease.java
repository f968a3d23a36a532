package org.signonce.protocol;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** The statements of a committee's members about one range, with which the ledger may return its coins to {@code owner}. */
public record CoinRelease(int committeeId, PublicKey owner, List<Statement> statements) implements Encodable {
    /** This many of the largest releases fit in one submission. */
    public static final int MAX_LIST_SIZE = 32;

    public static final Codec<List<CoinRelease>> LIST_CODEC =
            Codec.of(CoinRelease::readFrom).toListCodec("release count", MAX_LIST_SIZE);

    public CoinRelease {
        statements = List.copyOf(statements);
        Arguments.requireInRange("statement count", statements.size(), 1, Committee.MAX_SIZE);
        Arguments.requireInRange(
                "range count",
                statements.stream().map(Statement::range).distinct().count(),
                1,
                1);
    }

    public static CoinRelease readFrom(ByteReader reader) {
        return new CoinRelease(
                Committee.readId(reader),
                PublicKey.readFrom(reader),
                reader.readList("statement count", Committee.MAX_SIZE, Statement::readFrom));
    }

    public Input getRange() {
        return statements.getFirst().range();
    }

    public long computePartitionKey() {
        return PartitionKey.compute(statements.getFirst().networkId(), committeeId, owner);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(committeeId).write(owner).writeList(statements);
    }
}
