package org.signonce.runtime.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.Committee;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.Endpoint;

class NetworkDirectoryTest {
    private static final long LAST_HASH = PartitionKey.HASH_COUNT - 1;

    private final PublicKey key = SigningKey.generate(new Random(1)).getPublicKey();
    private final Endpoint endpoint = Endpoint.parse("a@host:1");
    private final NetworkDirectory directory = new NetworkDirectory(
            new NetworkParameters(new NetworkId(Hash.ZERO), key, key, 1, 10, 1, 100, 1000),
            List.of(new NetworkDirectory.Organization("a", "pem")),
            List.of(new NetworkDirectory.Operator("a", key, List.of(endpoint))),
            IntStream.range(0, 2)
                    .mapToObj(id -> new Committee(id, List.of(key), 1))
                    .toList(),
            Collections.nCopies(3, new NetworkDirectory.LedgerPartition(endpoint, null)),
            Collections.nCopies(2, new NetworkDirectory.GatewayGroup(Collections.nCopies(3, endpoint))),
            List.of(new NetworkDirectory.WatchtowerGroup(List.of(endpoint))));

    @Test
    void shouldRoundTripThroughJson() {
        assertThat(Json.parse("network.json", Json.format(directory), NetworkDirectory.class))
                .isEqualTo(directory);
    }

    @Test
    void shouldDivideTheCommitteesIntoContiguousRanges() {
        List<Long> keys = List.of(
                PartitionKey.of(0, 0),
                PartitionKey.of(0, LAST_HASH),
                PartitionKey.of(1, 0),
                PartitionKey.of(1, LAST_HASH));
        assertThat(keys).map(directory::getLedgerPartitionIndex).containsExactly(0, 1, 1, 2);
        assertThat(keys).map(directory::getGatewayGroupIndex).containsExactly(0, 0, 1, 1);
        assertThat(keys).map(directory::getGatewayMemberIndex).containsExactly(0, 2, 0, 2);
        assertThat(keys).map(directory::getWatchtowerGroupIndex).containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "3, 3", "6, 6", "7, 9"})
    void shouldListTheLaneBoundariesInsideCommittees(int groupCount, int expectedCount) {
        var lanes = new NetworkDirectory(
                directory.parameters(),
                directory.organizations(),
                directory.operators(),
                directory.committees(),
                directory.ledgerPartitions(),
                Collections.nCopies(groupCount, directory.gatewayGroups().getFirst()),
                directory.watchtowerGroups());

        assertThat(lanes.listLaneBoundaries(List.of(5, 0, 1)))
                .hasSize(expectedCount)
                .isSorted()
                .allMatch(key -> lanes.getGatewayGroupIndex(key - 1) + 1 == lanes.getGatewayGroupIndex(key + 1));
    }

    @Test
    void shouldRouteALaterCommitteeLikeAGenesisCommittee() {
        assertThat(directory.getLedgerPartitionIndex(PartitionKey.of(Committee.MAX_ID, LAST_HASH)))
                .isEqualTo(2);
    }
}
