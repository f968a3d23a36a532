package org.signonce.gateway.registry;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.ReversalKeyPage;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

class MerchantRegistryTest {
    private static final Endpoint LEDGER = Endpoint.parse("ledger@ledger:1");

    private final TestNetwork keys = new TestNetwork(1);
    private final Simulation simulation = new Simulation(1, keys.networkId);
    private final NetworkDirectory directory = new NetworkDirectory(
            keys.parameters,
            List.of(),
            List.of(),
            List.of(keys.committee),
            List.of(new NetworkDirectory.LedgerPartition(LEDGER, null)),
            List.of(),
            List.of());
    private final PublicKey merchant = keys.createKey().getPublicKey();
    private final PublicKey currentKey = keys.createKey().getPublicKey();

    @Test
    void peerWithAnOutdatedReversalKeyUnregistersNoMerchant() {
        simulation
                .addMachine(LEDGER)
                .boot()
                .getNetwork()
                .register(
                        LedgerMethods.GET_ACCOUNT,
                        (_, _, responder) -> responder.respond(new AccountStatus(0, 0, currentKey)));
        MerchantRegistry current = createRegistry("current", currentKey);
        MerchantRegistry outdated = createRegistry("outdated", keys.createKey().getPublicKey());
        refreshAndShare(current, outdated);
        assertThat(current.countRegisteredMerchants()).isEqualTo(1);

        refreshAndShare(outdated, current);

        assertThat(current.countRegisteredMerchants()).isEqualTo(1);
        assertThat(outdated.countRegisteredMerchants()).isZero();
    }

    @Test
    void merchantAtTheEndOfAnOversizedListNeedsNoLookup() {
        List<PublicKey> accounts = new ArrayList<>();
        for (int index = 0; index < 110_000; index++) {
            accounts.add(new PublicKey(new Hash(index, 1, 0, 0)));
        }
        accounts.add(merchant);
        simulation
                .addMachine(LEDGER)
                .boot()
                .getNetwork()
                .register(LedgerMethods.GET_REVERSAL_KEY_ACCOUNTS, (_, query, responder) -> {
                    int start = accounts.indexOf(query.previousAccount()) + 1;
                    responder.respond(new ReversalKeyPage(
                            accounts.subList(start, Math.min(accounts.size(), start + query.limit())), 1, 1));
                });
        MerchantRegistry registry = createRegistry("gateway", currentKey);

        registry.start();
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(registry.isRegistered(merchant, 0)).isTrue();
        assertThat(registry.isRegistered(keys.createKey().getPublicKey(), 0)).isFalse();
    }

    private void refreshAndShare(MerchantRegistry sender, MerchantRegistry receiver) {
        sender.refreshRegistration(merchant);
        simulation.runFor(Duration.ofSeconds(1));
        receiver.mergeRecords(sender.exportRecords());
    }

    private MerchantRegistry createRegistry(String name, PublicKey reversalKey) {
        Environment environment = simulation.addClientMachine(name).boot();
        return new MerchantRegistry(
                environment, directory, new LedgerClient(environment, directory, Duration.ZERO), () -> reversalKey);
    }
}
