package org.signonce.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

class KeyRevocationServiceTest {
    private final TestNetwork network = new TestNetwork(1);
    private final Simulation simulation = new Simulation(1, network.networkId);
    private final byte[] secret = TokenAuthority.generateSecret(network.random);
    private final GatewayCredential credential = new TokenAuthority(secret)
            .issueTerminalCredential(network.createKey().getPublicKey(), 7);
    private final List<Endpoint> gateways = IntStream.range(0, 3)
            .mapToObj(index -> new Endpoint("acquirer", "gateway-" + index, 7000))
            .toList();
    private final List<SimulatedMachine> machines =
            gateways.stream().map(simulation::addMachine).toList();

    private boolean canMergeTables = true;

    @TempDir
    Path directory;

    @Test
    void startingGatewayWaitsForTheSlowerPeerThatHoldsARevocation() throws IOException {
        startGateway(2, List.of(new CredentialScope(credential.merchant(), credential.terminalId())));
        machines.get(2).pause();
        startGateway(1, List.of());
        TokenAuthority authority = startGateway(0, List.of());
        simulation.schedule(Duration.ofSeconds(1), machines.get(2)::resume);

        simulation.runUntil(() -> !authority.isAwaitingRevocations(), Duration.ofSeconds(3));

        assertThat(authority.verify(credential)).isFalse();
    }

    @Test
    void silentPeerDoesNotPreventAuthentication() throws IOException {
        startGateway(2, List.of());
        machines.get(2).pause();
        startGateway(1, List.of());
        TokenAuthority authority = startGateway(0, List.of());

        simulation.runUntil(() -> !authority.isAwaitingRevocations(), Duration.ofSeconds(3));

        assertThat(authority.verify(credential)).isTrue();
    }

    /** The count alone would make a repeated request replace the key again. */
    @Test
    void revocationOfAPeerArrivesOnlyWithItsTable() throws IOException {
        canMergeTables = false;
        startGateway(1, List.of(new CredentialScope(credential.merchant(), credential.terminalId())));
        TokenAuthority authority = startGateway(0, List.of());
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(authority.verify(credential)).isTrue();
        assertThat(authority.isAwaitingRevocations()).isTrue();

        canMergeTables = true;
        simulation.runUntil(() -> !authority.isAwaitingRevocations(), Duration.ofSeconds(3));

        assertThat(authority.verify(credential)).isFalse();
    }

    private TokenAuthority startGateway(int index, List<CredentialScope> revocations) throws IOException {
        Path dataDirectory = Files.createDirectories(directory.resolve(index + "/data"));
        TokenFiles files = TokenFiles.ofDirectory(dataDirectory.getParent());
        files.writeRevocations(revocations);
        var authority = new TokenAuthority(secret);
        new KeyRevocationService(machines.get(index).boot(), network.networkId, authority, dataDirectory)
                .start(
                        files,
                        gateways.stream()
                                .filter(peer -> !peer.equals(gateways.get(index)))
                                .toList(),
                        (_, callback) -> callback.accept(canMergeTables));
        return authority;
    }
}
