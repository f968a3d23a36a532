package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The header of one ledger batch.
 *
 * @param lockRoot the Merkle root over the IDs of the locks that this batch creates
 * @param contentRoot commits to the batch's operations and totals in every partition
 */
public record BatchHeader(long height, long timeMillis, Hash previousHash, Hash lockRoot, Hash contentRoot)
        implements Encodable {
    private static final int VERSION = 1;
    private static final Domain DOMAIN = new Domain("header");

    public static BatchHeader readFrom(ByteReader reader) {
        reader.expectVersion("batch header", VERSION);
        return new BatchHeader(
                reader.readVarint(),
                reader.readVarint(),
                Hash.readFrom(reader),
                Hash.readFrom(reader),
                Hash.readFrom(reader));
    }

    public Hash computeHash(NetworkId networkId) {
        return networkId.hash(DOMAIN, this);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).writeVarint(height).writeVarint(timeMillis);
        writer.write(previousHash).write(lockRoot).write(contentRoot);
    }
}
