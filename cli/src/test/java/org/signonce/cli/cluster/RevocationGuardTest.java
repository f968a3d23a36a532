package org.signonce.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.signonce.cluster.admin.CertificateAdmin;
import org.signonce.guarantor.control.admin.OperatorStatus;
import org.signonce.guarantor.control.admin.OperatorStatus.ShardState;
import org.signonce.protocol.KeyRange;

/** Revokes the first of five nodes, whose names are the digits 0 to 4. */
class RevocationGuardTest {
    private final RevocationGuard guard = new RevocationGuard();
    private final List<String> nodesWithoutLog = new ArrayList<>();

    @Test
    void permitsOneVoterOfFour() {
        checkRevocation("current current current current unreachable", createStatus("0123", "012", ShardState.SERVING));
        checkRevocation("current revoked current current current", createStatus("0423", "023", ShardState.SERVING));
        checkRevocation("revoked unreachable unreachable current current", null);
    }

    @Test
    void refusesASecondVoterEvenWithForce() {
        guard.isForced = true;
        String states = "current revoked current current current";
        assertThatThrownBy(() -> checkRevocation(states, createStatus("0123", "234", ShardState.SERVING)))
                .hasMessageContaining("only 2 of the shard map's 4 voters");
        assertThatThrownBy(() -> checkRevocation(states, null)).hasMessageContaining("has no leader");
        assertThatThrownBy(() -> checkRevocation(states, createStatus("0423", "012", ShardState.RECOVERING)))
                .hasMessageContaining("only 1 of the 3 members");

        guard.acceptsTotalLoss = true;
        checkRevocation(states, null);
    }

    @Test
    void outageUntilAStoppedNodeReturnsNeedsForce() {
        String states = "current unreachable current current current";
        OperatorStatus status = createStatus("0123", "234", ShardState.SERVING);
        assertThatThrownBy(() -> checkRevocation(states, status)).hasMessageContaining("--force");
        assertThatThrownBy(() -> checkRevocation(states, createStatus("0423", "023", ShardState.CLOSED)))
                .hasMessageContaining("is closed");

        guard.isForced = true;
        checkRevocation(states, status);
        checkRevocation(states, null);
    }

    @Test
    void refusesWithoutALeaderBesideARunningNodeWithANewDiskEvenWithForce() {
        guard.isForced = true;
        nodesWithoutLog.add("2");
        assertThatThrownBy(() -> checkRevocation("current unreachable current current", null))
                .hasMessageContaining("would lose its records for good");
    }

    @Test
    void refusesAMemberOfAClosedShardEvenWithForce() {
        guard.isForced = true;
        OperatorStatus status = createStatus("0123", "014", ShardState.CLOSED);
        assertThatThrownBy(() -> checkRevocation("current current current current unreachable", status))
                .hasMessageContaining("is closed");
    }

    private void checkRevocation(String states, @Nullable OperatorStatus status) {
        List<CertificateAdmin.NodeCertificate> nodes = new ArrayList<>();
        for (String state : states.split(" ", -1)) {
            nodes.add(new CertificateAdmin.NodeCertificate(
                    String.valueOf(nodes.size()), state, "", state.equals("unreachable") ? "timeout" : null));
        }
        guard.requireRemainingQuorum("0", nodes, status, name -> !nodesWithoutLog.contains(name));
    }

    private static OperatorStatus createStatus(String voters, String members, ShardState state) {
        var shard = new OperatorStatus.Shard(
                new KeyRange(0, 1),
                1,
                state,
                members.chars().mapToObj(Character::toString).toList(),
                0,
                0,
                0);
        return new OperatorStatus(
                "2",
                1,
                voters.chars().mapToObj(name -> Character.toString(name) + "_1").toList(),
                List.of(),
                List.of(shard),
                List.of());
    }
}
