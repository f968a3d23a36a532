package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The external methods of a guarantor node. */
public final class GuarantorMethods {
    /** The feature level from which a node reads the compact entries of {@link VoteRequestEncoder}. */
    public static final long COMPACT_ENTRY_LEVEL = 1;

    /** The feature level from which a node reads a {@link RecallStep}. */
    public static final long RECALL_STEP_LEVEL = 2;

    /** The feature level of this release. */
    public static final long FEATURE_LEVEL = RECALL_STEP_LEVEL;

    /** Asks the primary of a shard to vote. Idempotent: the same spend gets a vote again while its record is exact. */
    public static final Method<VoteRequest, VoteResponse> VOTE = new Method<>(
                    100,
                    "guarantor.vote",
                    Access.PUBLIC,
                    Codec.of(VoteRequest::readFrom),
                    Codec.of(VoteResponse::readFrom))
            .asRepeatable();

    /** Returns the routing table as the called node knows it. */
    public static final Method<Empty, RoutingTable> GET_ROUTING_TABLE = new Method<>(
            101, "guarantor.get_routing_table", Access.PUBLIC, Empty.CODEC, Codec.of(RoutingTable::readFrom));

    /**
     * Returns, for each lock, the end of its highest recorded range, or 0. Fails with {@code UNAVAILABLE} on a node that
     * is not the primary of the partition key.
     */
    public static final Method<OffsetRequest, List<Long>> GET_OFFSETS = new Method<>(
            102,
            "guarantor.get_offsets",
            Access.PUBLIC,
            Codec.of(OffsetRequest::readFrom),
            new Codec<Long>(ByteWriter::writeVarint, ByteReader::readVarint)
                    .toListCodec("offset count", OffsetRequest.MAX_LOCKS));

    /** Returns one page for each range, and records nothing. Fails like {@link #GET_OFFSETS}. */
    public static final Method<RecordQuery, List<RecordPage>> GET_RECORDS = new Method<>(
            103,
            "guarantor.get_records",
            Access.PUBLIC,
            Codec.of(RecordQuery::readFrom),
            Codec.of(RecordPage::readFrom).toListCodec("page count", RecordQuery.MAX_RANGES));

    /**
     * Marks spends as reversed on all members, after which {@link #VOTE} refuses them, and returns the votes that
     * complete them. Idempotent.
     */
    public static final Method<MarkRequest, VoteResponse> MARK_REVERSED = new Method<>(
            104,
            "guarantor.mark_reversed",
            Access.PUBLIC,
            Codec.of(MarkRequest::readFrom),
            Codec.of(VoteResponse::readFrom));

    /** Fills the gaps of each range with {@code RELEASED} records on all members, and signs its records. Idempotent. */
    public static final Method<List<ReleaseRequest>, List<StatementAnswer>> REQUEST_STATEMENTS = new Method<>(
            105,
            "guarantor.request_statements",
            Access.PUBLIC,
            ReleaseRequest.LIST_CODEC,
            Codec.of(StatementAnswer::readFrom).toListCodec("answer count", ReleaseRequest.MAX_LIST_SIZE));

    /** Returns the called node's {@link #FEATURE_LEVEL}. A node of 0.4.0 lacks this method, and has level 0. */
    public static final Method<Empty, Long> GET_FEATURE_LEVEL = new Method<>(
            121,
            "guarantor.get_feature_level",
            Access.PUBLIC,
            Empty.CODEC,
            new Codec<>(ByteWriter::writeVarint, ByteReader::readVarint));

    private GuarantorMethods() {}
}
