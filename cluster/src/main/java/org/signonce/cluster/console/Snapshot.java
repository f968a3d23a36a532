package org.signonce.cluster.console;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Role;
import org.signonce.guarantor.control.admin.OperationKind;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** The response of {@code /api/snapshot}. The page's {@code api.d.ts} declares the same types. */
record Snapshot(
        String networkId,
        List<Sample> samples,
        List<CommitteeView> committees,
        List<OperatorView> operators,
        List<NodeView> nodes,
        @Nullable LedgerView ledger,
        long evidenceCount,
        List<EvidenceView> evidence,
        List<PaymentPath> payments) {

    /** The health of a committee, an operator, a shard or an operation. */
    enum Health {
        OK,
        DEGRADED,
        FAILED,
        UNKNOWN;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** One point of the plots. A value is null if nothing was measured. */
    record Sample(
            long timeMillis,
            GatewayActivity.@Nullable Rates gateways,
            @Nullable Double settlementLagSeconds) {}

    record NodeView(String name, Role role, String organization, Health health) {}

    record MemberView(String name, Health health, String state) {}

    record CommitteeView(
            int id, int threshold, long signingCount, String state, Health health, List<MemberView> members) {}

    /** {@code error} says why the controller did not answer; there are then no shards and no operations. */
    record OperatorView(
            String name,
            Health health,
            String state,
            @Nullable String error,
            List<ShardView> shards,
            List<OperationView> operations) {}

    record ShardView(
            String start,
            long epoch,
            Health health,
            String state,
            List<String> members,
            long locks,
            long votesPerSecond) {}

    record OperationView(
            String id,
            OperationKind kind,
            String range,
            Health health,
            String state,
            String detail,
            long copiedLocks,
            long pauseMillis) {}

    record LedgerView(long sealedHeight, long confirmedHeight, long certificateCount, long liveLockCount) {}

    record EvidenceView(String operator, PublicKey owner, Hash firstSpendId, Hash secondSpendId) {}
}
