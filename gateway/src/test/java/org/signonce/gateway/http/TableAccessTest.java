package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.table.VersionedTable;
import org.signonce.protocol.TestNetwork;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

class TableAccessTest {
    @Test
    @SuppressWarnings("NullAway") // The check of the capacity uses no replicator.
    void requestIdsDoNotFillTheTable() {
        var keys = new TestNetwork(1);
        var table = new VersionedTable(
                new Simulation(1, keys.networkId)
                        .addMachine(Endpoint.parse("acquirer@gateway:1"))
                        .boot(),
                keys.networkId);
        table.mergeEntries(IntStream.range(0, 500_000)
                .mapToObj(index -> table.createEntry("request/" + index, "digest"))
                .toList());

        expectFailure(
                "the acquirer's table keeps every request ID in memory",
                () -> assertThat(catchThrowableOfType(
                                ApiException.class, new TableAccess(table, null, () -> true)::requireCapacity))
                        .isNull());
    }
}
