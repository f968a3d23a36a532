package org.signonce.protocol.api.guarantor;

import java.util.List;
import java.util.stream.Stream;
import org.signonce.protocol.Input;
import org.signonce.protocol.RefusalCode;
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
                ? new Stated(
                        reader.readList("statement count", 1 + RecallStep.MAX_EXTRA_STATEMENTS, Statement::readFrom))
                : new Refused(RefusalCode.fromId(codeId));
    }

    default List<Statement> listStatements() {
        return this instanceof Stated stated ? stated.statements() : List.of();
    }

    /** One statement for each range of the request, or at least one for a {@link RecallStep}. */
    record Stated(List<Statement> statements) implements StatementAnswer {
        /** Returns whether these are statements of {@code operator} about the ranges of {@code request}. It verifies no signature. */
        public boolean matchesRequest(PublicKey operator, ReleaseRequest request) {
            Stream<Input> ranges = statements.stream().map(Statement::range);
            return (request instanceof RecallStep ? ranges.distinct() : ranges)
                            .toList()
                            .equals(request.listRanges())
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
