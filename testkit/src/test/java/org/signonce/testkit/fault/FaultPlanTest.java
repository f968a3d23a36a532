package org.signonce.testkit.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.HostList;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.testkit.fault.FaultPlan.PlannedFault;
import org.signonce.testkit.workload.FaultType;
import org.signonce.testkit.workload.Workload;
import org.signonce.testkit.workload.WorkloadFile;
import org.signonce.testkit.workload.WorkloadFile.Overrides;

class FaultPlanTest {
    private static final Path CARVEL_FILE = Path.of("../workloads/multi-host/carvel.json");
    private static final List<String> SITES = List.of("west", "east", "north");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void carvelLosesASiteOnTimeAndANodeOfEveryRoleInsideTheFaultModel(long seed) {
        Workload workload = WorkloadFile.read(CARVEL_FILE, new Overrides(null, null, seed));
        Deployment deployment = createDeployment(workload);

        List<PlannedFault> faults = new FaultPlan(deployment, workload).listFaults();

        assertThat(faults)
                .filteredOn(fault -> fault.action().site() != null)
                .singleElement()
                .satisfies(fault -> {
                    assertThat(fault.startMillis()).isEqualTo(665_000);
                    assertThat(fault.nodes())
                            .hasSize(Math.ceilDiv(deployment.nodes().size(), 3))
                            .allMatch(node -> "west".equals(node.site()));
                });
        List<PlannedFault> firstPhase =
                faults.stream().filter(fault -> fault.startMillis() < 600_000).toList();
        assertThat(firstPhase).hasSizeBetween(26, 34);
        assertThat(firstPhase)
                .extracting(fault -> fault.nodes().getFirst().role())
                .contains(Role.values());
        assertThat(firstPhase)
                .extracting(fault -> fault.action().type())
                .containsOnly(FaultType.PAUSE, FaultType.POWER_LOSS);
        for (int index = 0; index < faults.size(); index++) {
            PlannedFault earlier = faults.get(index);
            long recoveredMillis = earlier.startMillis() + earlier.action().durationMillis() + 60_000;
            assertThat(faults.subList(index + 1, faults.size()))
                    .filteredOn(later -> later.startMillis() < recoveredMillis)
                    .flatExtracting(PlannedFault::nodes)
                    .noneMatch(node -> earlier.nodes().stream().anyMatch(other -> areInOneGroup(node, other)));
        }
    }

    @Test
    void aRunMayChangeTheRateAndTheSeedAndEndEarlierButNotLater() throws IOException {
        Workload workload = WorkloadFile.read(CARVEL_FILE, Overrides.NONE);
        Deployment deployment = createDeployment(workload);
        new FaultPlan(deployment, workload).writeFile();
        var plan = new FaultPlan(deployment, workload);

        plan.requireValidFor(WorkloadFile.read(CARVEL_FILE, new Overrides(10.0, 100, 7L)));

        assertThatThrownBy(() -> plan.requireValidFor(WorkloadFile.read(CARVEL_FILE, new Overrides(null, 961, null))))
                .hasMessageContaining("covers 960 s, but the run lasts 961 s");
        Workload edited = WorkloadFile.read(CARVEL_FILE, new Overrides(null, null, 7L));
        assertThatThrownBy(() -> new FaultPlan(deployment, edited).requireValidFor(edited))
                .hasMessageContaining("run 'bench prepare' again");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    "type": "old_disk", "duration_millis": 5000               | old_disk needs a private cluster
                    "type": "kill", "duration_millis": 1999                   | must be at least 2000, got 1999
                    "type": "kill", "site": 3, "duration_millis": 5000        | site 3, which has no node; the network has 3 sites
                    "type": "empty_disk", "site": 0, "duration_millis": 5000  | site is not supported for type empty_disk
                    "type": "kill", "site": 0, "node": "operator-0-0"         | site excludes node and whole_group
                    """)
    void rejectsAFaultThatTheMachinesCannotApply(String faultKeys, String expectedMessage) {
        String text = "{\"faults\": {\"timed\": [{\"at_seconds\": 1, \"fault\": {%s}}]}}".formatted(faultKeys);

        assertThatThrownBy(() -> {
                    Workload workload = WorkloadFile.parse("test", text, Overrides.NONE);
                    new FaultPlan(createDeployment(workload), workload).writeFile();
                })
                .hasMessageContaining(expectedMessage);
    }

    private static boolean areInOneGroup(NodeSpec first, NodeSpec second) {
        return first.role() == second.role() && (first.role() == Role.WATCHTOWER || first.group() == second.group());
    }

    private Deployment createDeployment(Workload workload) {
        List<HostList.Host> hosts = IntStream.range(0, 284)
                .mapToObj(index -> new HostList.Host("server" + index, SITES.get(index % SITES.size())))
                .toList();
        return new Deployment(
                directory, workload.topology(), NodeLayout.assignHosts(workload.topology(), hosts, 7_100));
    }
}
