package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.BatchHeader;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;

/** A signed header and the partition summaries to which it commits. The genesis batch has no summaries. */
public record SealedBatch(SignedHeader header, List<PartitionSummary> summaries) implements Encodable {
    public static final int MAX_PARTITIONS = 1024;

    private static final Domain CONTENT_DOMAIN = new Domain("ledger/content");

    public SealedBatch {
        summaries = List.copyOf(summaries);
    }

    public static SealedBatch readFrom(ByteReader reader) {
        return new SealedBatch(SignedHeader.readFrom(reader), readSummaries(reader));
    }

    public static List<PartitionSummary> readSummaries(ByteReader reader) {
        return reader.readList("partition count", MAX_PARTITIONS, PartitionSummary::readFrom);
    }

    /** Returns the header of the batch at {@code height} that consists of {@code summaries}. */
    public static BatchHeader createHeader(
            NetworkParameters parameters, long height, Hash previousHash, List<PartitionSummary> summaries) {
        NetworkId networkId = parameters.networkId();
        return new BatchHeader(
                height,
                parameters.getBatchTimeMillis(height),
                previousHash,
                buildLockTree(networkId, summaries).getRoot(),
                networkId.hash(CONTENT_DOMAIN, new ByteWriter().writeList(summaries)));
    }

    /** Returns the tree above the partitions' lock roots. */
    public static MerkleTree buildLockTree(NetworkId networkId, List<PartitionSummary> summaries) {
        return MerkleTree.buildAbove(
                networkId, summaries.stream().map(PartitionSummary::lockRoot).toList());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(header).writeList(summaries);
    }
}
