package org.signonce.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;

/** Runs on RocksDB, which the simulator replaces. */
class PaymentIndexTest {
    private static final long LINEAGE = 9;
    private static final PaymentEvent.Position END = PaymentEvent.Position.createStartOfBatch(10_000);

    private final TestNetwork keys = new TestNetwork(1);

    @TempDir
    Path directory;

    private ProductionEnvironment environment;
    private StreamStore store;

    /** The second start moves the first run into a table. */
    @BeforeEach
    void storeTwoRuns() throws IOException {
        environment = ProductionEnvironment.builder(
                        "ledger",
                        new NetworkDirectory(
                                keys.parameters,
                                List.of(),
                                List.of(),
                                List.of(keys.committee),
                                List.of(),
                                List.of(),
                                List.of()))
                .createDataDirectory(directory.resolve("data"))
                .build();
        environment.await(
                callback -> MirroredLog.create(environment.getStorage(), List.of(), () -> callback.accept(true)));
        store = environment.callOnLoop(() ->
                new StreamStore(environment, new StreamStore.Setup(keys.networkId, 0, true, null, null, 1 << 16, 1)));
        for (long height : List.of(5000L, END.height())) {
            try (PaymentIndex index = new PaymentIndex(store)) {
                index.open(LINEAGE, END);
                index.advanceTo(PaymentEvent.Position.createStartOfBatch(height));
            }
        }
    }

    @AfterEach
    void closeEnvironment() {
        environment.close();
    }

    @Test
    void intactIndexIsContinued() throws IOException {
        try (PaymentIndex index = new PaymentIndex(store)) {
            assertThat(index.open(LINEAGE, END)).isEqualTo(END);
        }
    }

    @ParameterizedTest
    @EnumSource
    void damagedIndexIsBuiltAgain(ManifestFaults fault) throws IOException {
        try (DirectoryStream<Path> databases = Files.newDirectoryStream(directory.resolve("data"), "payment-index-*")) {
            fault.injectInto(databases.iterator().next());
        }

        try (PaymentIndex index = new PaymentIndex(store)) {
            assertThat(index.open(LINEAGE, END)).isEqualTo(PaymentEvent.Position.createStartOfBatch(1));
        }
    }
}
