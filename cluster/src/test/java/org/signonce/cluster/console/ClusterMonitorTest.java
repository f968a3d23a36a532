package org.signonce.cluster.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Topology;
import org.signonce.cluster.deploy.DeploymentGenerator;
import org.signonce.cluster.local.LocalCluster;

class ClusterMonitorTest {
    @Test
    void neitherRecreatesADeletedClusterNorShowsItsSuccessor(@TempDir Path directory) throws IOException {
        Topology topology = Topology.builder()
                .operators(1)
                .committeeSize(1)
                .threshold(1)
                .nodesPerOperator(1)
                .build();
        try (LocalCluster cluster = LocalCluster.create(directory, topology);
                var monitor = new ClusterMonitor(cluster.getDeployment())) {
            Deployment deployment = cluster.getDeployment();
            deployment.deleteFiles();
            assertThatThrownBy(() -> monitor.takeSnapshot(true)).hasMessageContaining("has been deleted");

            new DeploymentGenerator(deployment, /* exposesMetrics= */ false).generateFiles();

            assertThatThrownBy(() -> monitor.takeSnapshot(true)).hasMessageContaining("has been deleted");
            assertThat(deployment.getNodesDirectory().resolve("console")).doesNotExist();
        }
    }
}
