package org.signonce.protocol.api.watchtower;

import org.signonce.protocol.Evidence;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The methods of a watchtower. docs/protocol/watchtower.md gives their bytes. */
public final class WatchtowerMethods {
    public static final Method<VoteReport, Empty> REPORT_VOTES =
            new Method<>(500, "watchtower.report_votes", Access.PUBLIC, VoteReport.CODEC, Empty.CODEC);

    public static final Method<FeedQuery, FeedPage> READ_FEED =
            new Method<>(501, "watchtower.read_feed", Access.PUBLIC, FeedQuery.CODEC, FeedPage.CODEC);

    /** Responds once the evidence is verified and durable. */
    public static final Method<Evidence, Empty> SUBMIT_EVIDENCE =
            new Method<>(502, "watchtower.submit_evidence", Access.PUBLIC, Evidence.CODEC, Empty.CODEC);

    private WatchtowerMethods() {}
}
