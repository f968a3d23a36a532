package org.signonce.gateway.replication;

import org.signonce.gateway.store.JournalCursor;
import org.signonce.gateway.store.JournalPage;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The calls about payment IDs between the gateways of an acquirer. */
public final class HomeMethods {
    public static final Method<Empty, GatewayStatus> GET_STATUS = new Method<>(
                    470,
                    "gateway.get_home_status",
                    Access.SAME_ORGANIZATION,
                    Empty.CODEC,
                    Codec.of(GatewayStatus::readFrom))
            .asRepeatable();

    /** From any gateway to a member of the home. */
    public static final Method<DecisionRequest, DecisionReply> DECIDE = new Method<>(
                    471,
                    "gateway.decide_payment_ids",
                    Access.SAME_ORGANIZATION,
                    Codec.of(DecisionRequest::readFrom),
                    Codec.of(DecisionReply::readFrom))
            .asRepeatable();

    /** From a member to its peer, which returns its durable value for each key. */
    public static final Method<AgreementRequest, PaymentIdEntries> AGREE = new Method<>(
                    472,
                    "gateway.agree_on_payment_ids",
                    Access.SAME_ORGANIZATION,
                    Codec.of(AgreementRequest::readFrom),
                    PaymentIdEntries.CODEC)
            .asRepeatable();

    /** From a member to its peer, ten times a second. */
    public static final Method<CopyRequest, CopyReply> COPY = new Method<>(
            473,
            "gateway.copy_payment_ids",
            Access.SAME_ORGANIZATION,
            Codec.of(CopyRequest::readFrom),
            Codec.of(CopyReply::readFrom));

    /** From a member that joins a layout to members of every group. */
    public static final Method<MergeRequest, MergeReply> MERGE = new Method<>(
            476,
            "gateway.merge_payment_ids",
            Access.SAME_ORGANIZATION,
            Codec.of(MergeRequest::readFrom),
            Codec.of(MergeReply::readFrom));

    private HomeMethods() {}

    /**
     * @param groupCount how many groups of the acquirer the gateway's directory lists
     * @param preparedLayout the layout for which the gateway has copied the bulk of all tables
     */
    public record GatewayStatus(MemberStatus member, int groupCount, int preparedLayout) implements Encodable {
        static GatewayStatus readFrom(ByteReader reader) {
            return new GatewayStatus(
                    MemberStatus.readFrom(reader), MemberStatus.readLayout(reader), MemberStatus.readLayout(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(member).writeVarint(groupCount).writeVarint(preparedLayout);
        }
    }

    /**
     * @param groupIndex the home, which lets its member detect a directory with another order of groups
     * @param entries the value {@code ABSENT} asks for the decision without assigning anything
     */
    public record DecisionRequest(int layout, int groupIndex, PaymentIdEntries entries) implements Encodable {
        static DecisionRequest readFrom(ByteReader reader) {
            return new DecisionRequest(
                    MemberStatus.readLayout(reader),
                    reader.readBoundedInt("group index", MemberStatus.MAX_LAYOUT),
                    PaymentIdEntries.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(layout).writeVarint(groupIndex).write(entries);
        }
    }

    /** @param entries each key's decided value, or {@code CONTESTED} without a decision; none if the member does not serve that layout */
    public record DecisionReply(int seal, PaymentIdEntries entries) implements Encodable {
        static DecisionReply readFrom(ByteReader reader) {
            return new DecisionReply(MemberStatus.readLayout(reader), PaymentIdEntries.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(seal).write(entries);
        }
    }

    /** Without entries, it asks for agreement on the seal of all layouts below {@code layout}. */
    public record AgreementRequest(int member, int layout, PaymentIdEntries entries) implements Encodable {
        static AgreementRequest readFrom(ByteReader reader) {
            return new AgreementRequest(
                    readMember(reader), MemberStatus.readLayout(reader), PaymentIdEntries.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(member).writeVarint(layout).write(entries);
        }
    }

    /** What a copy request does besides reading a page. */
    public enum CopyPurpose {
        /** Nothing. */
        FOLLOW,
        /** The caller has restarted, which cancels its promises in flight. */
        RECOVER,
        /** Asks the server to bind itself to the caller. */
        BIND,
        /** Asks the server to forget the caller's promise. */
        CANCEL_PROMISE
    }

    /** {@code member} is the caller's index in its group. */
    @SuppressWarnings("EnumOrdinal")
    public record CopyRequest(CopyPurpose purpose, int member, JournalCursor cursor) implements Encodable {
        static CopyRequest readFrom(ByteReader reader) {
            return new CopyRequest(
                    CopyPurpose.values()[reader.readBoundedInt("copy purpose", CopyPurpose.values().length - 1)],
                    readMember(reader),
                    JournalCursor.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(purpose.ordinal()).writeVarint(member).write(cursor);
        }
    }

    /**
     * The server's state at one instant.
     *
     * @param holdsPromise whether the server holds the caller's promise to decide only with it
     * @param givesPromise whether the server has bound itself to the caller for this request
     */
    public record CopyReply(JournalPage page, MemberStatus status, boolean holdsPromise, boolean givesPromise)
            implements Encodable {
        static CopyReply readFrom(ByteReader reader) {
            return new CopyReply(
                    JournalPage.readFrom(reader),
                    MemberStatus.readFrom(reader),
                    reader.readBoolean(),
                    reader.readBoolean());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(page).write(status).writeBoolean(holdsPromise).writeBoolean(givesPromise);
        }
    }

    /** Asks for the entries whose home may be the group {@code groupIndex} of {@code layout}. */
    public record MergeRequest(int layout, int groupIndex, JournalCursor cursor) implements Encodable {
        public MergeRequest {
            Arguments.requireInRange("groupIndex", groupIndex, 0, layout - 1);
        }

        static MergeRequest readFrom(ByteReader reader) {
            int layout = 1 + MemberStatus.readLayout(reader);
            return new MergeRequest(
                    layout, reader.readBoundedInt("group index", layout - 1), JournalCursor.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(layout - 1).writeVarint(groupIndex).write(cursor);
        }
    }

    /** The server's state at one instant. */
    public record MergeReply(JournalPage page, MemberStatus status) implements Encodable {
        static MergeReply readFrom(ByteReader reader) {
            return new MergeReply(JournalPage.readFrom(reader), MemberStatus.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(page).write(status);
        }
    }

    static int readMember(ByteReader reader) {
        return reader.readBoundedInt("member index", GroupMembership.MAX_MEMBERS - 1);
    }
}
