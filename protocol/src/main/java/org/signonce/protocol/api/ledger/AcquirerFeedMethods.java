package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The ledger methods that read the events of many merchants at once. They exist from rules version 5 on. */
public final class AcquirerFeedMethods {
    /** The most subjects in one call of {@link #GET_MANY_NOTES}. */
    public static final int MAX_SUBJECTS = 4096;

    /** Decodes an answer of {@link #READ_ACQUIRER_FEED}. */
    public static final Codec<PaymentFeedPage> PAGE_CODEC =
            Codec.of(reader -> PaymentFeedPage.readFrom(reader, AcquirerFeedQuery.MAX_LIMIT));

    /** The page stays encoded, so that the caller can decode it outside its event loop. It may be short or empty. */
    public static final Method<AcquirerFeedQuery, byte[]> READ_ACQUIRER_FEED = new Method<>(
            374,
            "ledger.read_acquirer_feed",
            Access.PUBLIC,
            Codec.of(AcquirerFeedQuery::readFrom),
            new Codec<>(ByteWriter::writeBytes, reader -> reader.readBytes("page", Integer.MAX_VALUE)));

    /** {@link LedgerMethods#GET_NOTES} for several accounts of one partition. */
    public static final Method<List<NoteQuery>, List<List<String>>> GET_MANY_NOTES = new Method<>(
            398,
            "ledger.get_many_notes",
            Access.PUBLIC,
            new Codec<>(ByteWriter::writeList, AcquirerFeedMethods::readNoteQueries),
            NoteQuery.ANSWER_CODEC.toListCodec("query count", MAX_SUBJECTS));

    private AcquirerFeedMethods() {}

    private static List<NoteQuery> readNoteQueries(ByteReader reader) {
        List<NoteQuery> queries = reader.readList("query count", MAX_SUBJECTS, NoteQuery::readFrom);
        int subjectCount =
                queries.stream().mapToInt(query -> query.subjects().size()).sum();
        if (subjectCount > MAX_SUBJECTS) {
            throw new DecodeException("subject count must be at most %d, got %d".formatted(MAX_SUBJECTS, subjectCount));
        }
        return queries;
    }
}
