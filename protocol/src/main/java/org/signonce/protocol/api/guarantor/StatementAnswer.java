package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** A guarantor's answer to one {@link ReleaseRequest}. */
public sealed interface StatementAnswer extends Encodable {
    static StatementAnswer readFrom(ByteReader reader) {
        int codeId = reader.readByte();
        return codeId == 0
                ? new Stated(reader.readList("statement count", Spend.MAX_INPUTS, Statement::readFrom))
                : new Refused(RefusalCode.fromId(codeId));
    }

    /** One statement for each range of the request. */
    record Stated(List<Statement> statements) implements StatementAnswer {
        /** Returns whether these are statements of {@code operator} about the ranges of {@code request}. It verifies no signature. */
        public boolean matchesRequest(PublicKey operator, ReleaseRequest request) {
            return statements.stream().map(Statement::range).toList().equals(request.listRanges())
                    && statements.stream()
                            .allMatch(statement -> statement.operator().equals(operator));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(0).writeList(statements);
        }
    }

    record Refused(RefusalCode code) implements StatementAnswer {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(code);
        }
    }
}
