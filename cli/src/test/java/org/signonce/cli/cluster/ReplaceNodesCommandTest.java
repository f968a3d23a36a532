package org.signonce.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.guarantor.control.admin.OperatorStatus;

class ReplaceNodesCommandTest {
    @Test
    void waitsForAStoppedSpareAndNotWithoutOne() {
        assertThat(hasReplaceableVoter("old_1")).isTrue();
        assertThat(hasReplaceableVoter("old_1", "new_1")).isFalse();
        assertThat(hasReplaceableVoter("new_1")).isFalse();
    }

    private static boolean hasReplaceableVoter(String... voters) {
        List<OperatorStatus.Node> nodes = List.of(
                new OperatorStatus.Node("old", "", /* up= */ true, /* draining= */ true, 0, 0),
                new OperatorStatus.Node("new", "", /* up= */ false, /* draining= */ false, 0, 0));
        return ReplaceNodesCommand.hasReplaceableVoter(
                new OperatorStatus("old", 1, List.of(voters), nodes, List.of(), List.of()), List.of("old"));
    }
}
