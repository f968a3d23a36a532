package org.signonce.protocol.api.watchtower;

import java.util.List;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Statement;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The methods of a watchtower. docs/protocol/watchtower.md gives their bytes. */
public final class WatchtowerMethods {
    public static final Method<VoteReport, Empty> REPORT_VOTES =
            new Method<>(500, "watchtower.report_votes", Access.PUBLIC, VoteReport.CODEC, Empty.CODEC);

    public static final Method<FeedQuery, FeedPage> READ_FEED =
            new Method<>(503, "watchtower.read_feed_v2", Access.PUBLIC, FeedQuery.CODEC, FeedPage.CODEC);

    public static final int MAX_STATEMENTS = 256;

    /** Only acquirers and the ledger may report statements. */
    public static final Method<List<Statement>, Empty> REPORT_STATEMENTS = new Method<>(
            504,
            "watchtower.report_statements",
            Access.PUBLIC,
            Statement.CODEC.toListCodec("statement count", MAX_STATEMENTS),
            Empty.CODEC);

    /** Responds once the evidence is verified and durable. */
    public static final Method<Evidence, Empty> SUBMIT_EVIDENCE =
            new Method<>(502, "watchtower.submit_evidence", Access.PUBLIC, Evidence.CODEC, Empty.CODEC);

    /** A watchtower of this level decodes compact bundles. One of 0.4.0 lacks {@link #GET_FEATURE_LEVEL}, and has level 0. */
    public static final long FEATURE_LEVEL = 1;

    public static final Method<Empty, Long> GET_FEATURE_LEVEL = new Method<>(
            508,
            "watchtower.get_feature_level",
            Access.PUBLIC,
            Empty.CODEC,
            new Codec<>(ByteWriter::writeVarint, ByteReader::readVarint));

    private WatchtowerMethods() {}
}
