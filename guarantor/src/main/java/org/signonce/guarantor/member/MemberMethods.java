package org.signonce.guarantor.member;

import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.store.RangeSummary;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The methods that the nodes of one operator call on one another. Each is idempotent. ID 114 is retired. */
public final class MemberMethods {
    public static final Method<Empty, NodeStatus> STATUS =
            createMethod(110, "status", Empty.CODEC, Codec.of(NodeStatus::readFrom));

    /** Succeeds once the records are fsynced by a member that has not sealed the configuration. */
    public static final Method<ReplicateRequest, Empty> REPLICATE =
            createMethod(111, "replicate", Codec.of(ReplicateRequest::readFrom), Empty.CODEC);

    /** Returns the node's state for an activated configuration. */
    public static final Method<ShardConfiguration, MemberState> INSPECT =
            createMethod(112, "inspect", Codec.of(ShardConfiguration::readFrom), MemberState.CODEC);

    /** Seals an activated configuration for good and returns the node's state for it. */
    public static final Method<ShardConfiguration, MemberState> SEAL =
            createMethod(113, "seal", Codec.of(ShardConfiguration::readFrom), MemberState.CODEC);

    /** Returns one page of records to a new member. */
    public static final Method<LockPageRequest, LockPageResponse> READ_PAGE = createMethod(
            129, "read_page_v2", Codec.of(LockPageRequest::readFrom), Codec.of(LockPageResponse::readFrom));

    /** A node of 0.4.0 writes mark bits, settlement entries and closed locks only after a peer has answered true. */
    public static final Method<Empty, Boolean> GET_FORMAT_STATE = createMethod(
            125, "get_format_state", Empty.CODEC, new Codec<>(ByteWriter::writeBoolean, ByteReader::readBoolean));

    /** Makes a new member copy records for a bounded time; the next call resumes the copy. */
    public static final Method<CopyRequest, CopyResponse> COPY =
            createMethod(115, "copy", Codec.of(CopyRequest::readFrom), Codec.of(CopyResponse::readFrom));

    /** Makes a new member with complete copies fsync an install record; returns the process that acknowledges. */
    public static final Method<InstallRequest, Member> INSTALL =
            createMethod(116, "install", Codec.of(InstallRequest::readFrom), Codec.of(Member::readFrom));

    /** Delivers a committed shard map. */
    public static final Method<ShardMap, Empty> PUBLISH_MAP =
            createMethod(117, "publish_map", ShardMap.CODEC, Empty.CODEC);

    /** Succeeds once the entry is fsynced by a member that has not sealed the configuration. */
    public static final Method<SettleRequest, Empty> SETTLE =
            createMethod(126, "settle", Codec.of(SettleRequest::readFrom), Empty.CODEC);

    /** Returns the delays that the node has measured, and makes it measure for some more seconds. Since 0.6.0. */
    public static final Method<Empty, DelayReport> GET_DELAYS =
            createMethod(150, "get_delays", Empty.CODEC, Codec.of(DelayReport::readFrom));

    /**
     * Returns the sequence number of the node's table when it installed the child. Fails unless this process is a member of the child,
     * and the child replaced the parent directly. Since 0.6.0.
     */
    public static final Method<InstallSequenceRequest, Long> GET_INSTALL_SEQUENCE = createMethod(
            151,
            "get_install_sequence",
            Codec.of(InstallSequenceRequest::readFrom),
            new Codec<>(ByteWriter::writeVarint, ByteReader::readVarint));

    /** Returns the totals with which a former member verifies a copy that began at an install. Since 0.6.0. */
    public static final Method<ChangeSummaryRequest, RangeSummary> SUMMARIZE_CHANGES = createMethod(
            152, "summarize_changes", Codec.of(ChangeSummaryRequest::readFrom), Codec.of(RangeSummary::readFrom));

    /** Makes a primary refuse the votes for which a backup has no room. Since 0.6.0. */
    public static final Method<TableLevelReport, Empty> REPORT_TABLE_LEVEL =
            createMethod(153, "report_table_level", Codec.of(TableLevelReport::readFrom), Empty.CODEC);

    private MemberMethods() {}

    private static <Q, R> Method<Q, R> createMethod(int id, String name, Codec<Q> request, Codec<R> response) {
        return new Method<>(id, "guarantor." + name, Access.SAME_ORGANIZATION, request, response);
    }
}
