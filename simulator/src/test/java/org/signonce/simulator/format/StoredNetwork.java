package org.signonce.simulator.format;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.client.wallet.WalletAgent;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.simulator.network.BlockingLedger;
import org.signonce.simulator.network.Host;
import org.signonce.simulator.network.NetworkScenario;
import org.signonce.simulator.network.Servers;
import org.signonce.simulator.network.Testbed;

/** A simulated network with fixed keys, whose data directories can be saved as real files and loaded from them. */
final class StoredNetwork {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final String ARCHIVE_SUFFIX = ".archive";
    private static final long SEED = 1;
    private static final long LOCK_LIFETIME_MILLIS = 3_600_000;
    private static final Method<Empty, ShardMap> READ_MAP =
            new Method<>(990, "map.read", Access.SAME_ORGANIZATION, Empty.CODEC, ShardMap.CODEC);
    private static final Method<ShardMap, Boolean> STORE_MAP = new Method<>(
            991,
            "map.compare_and_set",
            Access.SAME_ORGANIZATION,
            ShardMap.CODEC,
            new Codec<>(ByteWriter::writeBoolean, ByteReader::readBoolean));

    record Sale(Payment payment, TapResult result) {}

    final Testbed testbed;
    final Simulation simulation;
    final Servers servers;
    final SigningKey ownerKey = SigningKey.generate(new SplittableRandom(2));
    final SigningKey merchantKey = SigningKey.generate(new SplittableRandom(3));
    WalletAgent wallet;
    TerminalHost terminal;

    private final SimulatedMachine walletMachine;
    private final SimulatedMachine terminalMachine;
    final GatewayCredential credential;
    private int clientCount;

    StoredNetwork() {
        this(1);
    }

    StoredNetwork(int gatewayGroupCount) {
        testbed = new Testbed(SEED, _ -> createScenario(gatewayGroupCount));
        simulation = testbed.simulation;
        servers = new Servers(testbed);
        walletMachine = simulation.addClientMachine("wallet");
        terminalMachine = simulation.addClientMachine("terminal");
        credential = new TokenAuthority(testbed.acquirerSecrets.tokenSecret())
                .issueTerminalCredential(merchantKey.getPublicKey(), 1);
    }

    private static NetworkScenario createScenario(int gatewayGroupCount) {
        NetworkScenario scripted =
                NetworkScenario.createScripted(1, NetworkScenario.Behavior.HONEST, LOCK_LIFETIME_MILLIS);
        NetworkScenario.Settings settings = scripted.settings();
        return new NetworkScenario(
                scripted.operators(),
                new NetworkScenario.Settings(
                        gatewayGroupCount,
                        settings.ledgerPartitionCount(),
                        settings.confirmationDepth(),
                        settings.lockLifetimeMillis(),
                        settings.reversalWindowMillis(),
                        settings.hasSmallBonds(),
                        settings.askAllGuarantors()),
                scripted.faults(),
                scripted.faultGapMillis());
    }

    void openClients() {
        wallet = WalletAgent.open(
                walletMachine.boot(),
                testbed.directory,
                ownerKey,
                WalletConfig.DEFAULT.withAutomaticMaintenance(false));
        terminal = TerminalHost.open(
                terminalMachine.boot(),
                testbed.directory,
                TerminalConfig.DEFAULT,
                (_, _) -> credential,
                TerminalObserver.NONE);
    }

    Sale sell(long amount) {
        var tap = terminal.beginTap(credential, amount);
        Payment payment = await(wallet.pay(tap.getInvoice()));
        return new Sale(
                payment, simulation.await(callback -> terminal.submit(tap, payment, Duration.ofSeconds(2), callback)));
    }

    void registerMerchantAndFundWallet(BlockingLedger ledger, long amount) {
        var reversalKey = testbed.acquirerSecrets.reversalKey().getPublicKey();
        ledger.submitOperation(new Operation.RegisterReversalKey(reversalKey), merchantKey);
        ledger.issueFunds(ownerKey.getPublicKey(), amount);
        await(wallet.fund(amount));
        simulation.runFor(Duration.ofSeconds(3));
        await(wallet.refresh());
    }

    /** Returns the payment of a tap that is never submitted. */
    Payment signPayment(long amount) {
        return await(wallet.pay(terminal.beginTap(credential, amount).getInvoice()));
    }

    SettlementOutcome reverseFinally(Payment payment) {
        Endpoint gateway =
                testbed.directory.gatewayGroups().getFirst().members().getFirst();
        var client = new GatewayClient(bootClient());
        return simulation.await(callback -> client.reversePayments(
                gateway,
                List.of(new ReversalRequest(credential, payment)),
                TIMEOUT,
                (_, outcome) -> callback.accept(outcome)));
    }

    Environment bootClient() {
        return simulation.addClientMachine("client-" + clientCount++).boot();
    }

    static String formatPayment(Payment payment) {
        return HexFormat.of().formatHex(payment.encode());
    }

    Payment parsePayment(String hex) {
        return new ByteReader(testbed.networkId, HexFormat.of().parseHex(hex)).readFully(Payment::readFrom);
    }

    <T> T await(CompletableFuture<T> future) {
        simulation.runUntil(future::isDone, TIMEOUT);
        return future.join();
    }

    /** Stops the servers of {@code organization}, which stay down. */
    void stopOrganization(String organization) {
        for (Host host : testbed.hosts) {
            if (host.machine.getEndpoint().organization().equals(organization)) {
                host.beginOutage();
                host.machine.losePower();
            }
        }
    }

    /** Undoes {@link #stopOrganization}. */
    void startOrganization(String organization) {
        testbed.hosts.stream()
                .filter(host -> host.machine.getEndpoint().organization().equals(organization))
                .forEach(Host::endOutage);
    }

    /** Cuts the power of all machines, and writes one subdirectory for each and one file for each shard map. */
    void save(Path directory) throws IOException {
        testbed.hosts.forEach(Host::beginOutage);
        for (SimulatedMachine machine : listMachines()) {
            machine.losePower();
            String host = machine.getEndpoint().host();
            saveDisk(machine.getDisk(), directory.resolve(host));
            if (!machine.getSecondDisk().listFiles().isEmpty()) {
                saveDisk(machine.getSecondDisk(), directory.resolve(host + ARCHIVE_SUFFIX));
            }
        }
        for (NetworkDirectory.Operator operator : testbed.directory.operators()) {
            ShardMap map = callRegister(bootAdministrator(operator), operator, READ_MAP, Empty.INSTANCE);
            Files.write(directory.resolve(operator.organization() + ".map"), map.encode());
        }
    }

    /** Replaces every disk and shard map with those of {@link #save}. No server may have started. */
    void load(Path directory) throws IOException {
        for (SimulatedMachine machine : listMachines()) {
            String host = machine.getEndpoint().host();
            var disk = new SimulatedDisk();
            loadDisk(directory.resolve(host), disk);
            machine.replaceDisk(disk);
            if (Files.exists(directory.resolve(host + ARCHIVE_SUFFIX))) {
                loadDisk(directory.resolve(host + ARCHIVE_SUFFIX), machine.getSecondDisk());
            }
        }
        for (NetworkDirectory.Operator operator : testbed.directory.operators()) {
            ShardMap map = ShardMap.CODEC.decode(
                    testbed.networkId, Files.readAllBytes(directory.resolve(operator.organization() + ".map")));
            Environment administrator = bootAdministrator(operator);
            // The register stores only the successor of its version, which starts at 1.
            ShardMap genesis = callRegister(administrator, operator, READ_MAP, Empty.INSTANCE);
            for (long version = 2; version <= map.version(); version++) {
                callRegister(
                        administrator,
                        operator,
                        STORE_MAP,
                        version == map.version() ? map : new ShardMap(version, genesis.nodes(), genesis.shards()));
            }
        }
    }

    private static void saveDisk(SimulatedDisk disk, Path directory) throws IOException {
        Files.createDirectories(directory);
        for (String fileName : disk.listFiles()) {
            try (DiskFile file = disk.open(fileName)) {
                ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
                file.read(0, content);
                Files.write(directory.resolve(fileName), content.array());
            }
        }
    }

    private static void loadDisk(Path directory, SimulatedDisk disk) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.sorted().toList()) {
                try (DiskFile file = disk.open(path.getFileName().toString())) {
                    file.write(0, ByteBuffer.wrap(Files.readAllBytes(path)));
                    file.sync();
                }
            }
        }
        disk.syncDirectory();
    }

    private List<SimulatedMachine> listMachines() {
        return Stream.concat(
                        testbed.hosts.stream().map(host -> host.machine), Stream.of(walletMachine, terminalMachine))
                .toList();
    }

    private Environment bootAdministrator(NetworkDirectory.Operator operator) {
        return simulation
                .addMachine(new Endpoint(operator.organization(), "administrator", 1))
                .boot();
    }

    private <Q, R> R callRegister(
            Environment caller, NetworkDirectory.Operator operator, Method<Q, R> method, Q request) {
        var register = new Endpoint(operator.organization(), "shard-map", 7000);
        return simulation
                .<CallResult<R>>await(
                        callback -> caller.getNetwork().call(register, method, request, TIMEOUT, callback))
                .getOrThrow();
    }
}
