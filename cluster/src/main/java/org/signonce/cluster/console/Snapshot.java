package org.signonce.cluster.console;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.CommitteeStates;
import org.signonce.cluster.Role;
import org.signonce.guarantor.control.admin.OperationKind;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** The response of {@code /api/snapshot}. The page's {@code api.d.ts} declares the same types. The verdict is unknown until every source has been asked. */
record Snapshot(
        String networkId,
        Health verdict,
        List<Problem> problems,
        List<IncidentLog.Incident> incidents,
        long doubleSpendCount,
        List<Sample> samples,
        List<CommitteeView> committees,
        List<OperatorView> operators,
        List<NodeView> nodes,
        @Nullable LedgerView ledger,
        long evidenceCount,
        List<EvidenceView> evidence,
        List<RecentPayment> payments) {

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

    record NodeView(String name, Role role, String organization, Health health, String state) {}

    record RecentPayment(Hash spendId, String amount) {}

    record MemberView(String name, Health health, String state) {}

    /** @param spareCount how many more members may fail, if those that the console does not monitor sign */
    record CommitteeView(
            int id,
            int threshold,
            long signingCount,
            long spareCount,
            String state,
            Health health,
            List<MemberView> members) {
        boolean takesNewLocks() {
            return state.equals(CommitteeStates.getName(NetworkPolicy.CommitteeState.OPEN));
        }
    }

    /** There are no shards and no operations if the controller did not answer. */
    record OperatorView(
            String name, Health health, String state, List<ShardView> shards, List<OperationView> operations) {}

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

    record EvidenceView(String operator, PublicKey owner, List<Hash> spendIds) {}
}
