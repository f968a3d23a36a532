package org.signonce.guarantor.member;

import java.util.List;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.store.TableLevel;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** From a backup of {@code shardId} to its primary. */
public record TableLevelReport(ShardId shardId, TableLevel level) implements Encodable {
    static TableLevelReport readFrom(ByteReader reader) {
        TableLevel[] levels = TableLevel.values();
        return new TableLevelReport(
                ShardId.readFrom(reader), levels[reader.readBoundedInt("table level", levels.length - 1)]);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(shardId).writeVarint(List.of(TableLevel.values()).indexOf(level));
    }
}
