package org.signonce.runtime.directory;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Committee;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.Endpoint;

/**
 * The public description of a network ({@code network.json}) and its static routing.
 *
 * <p>The key spaces of the genesis committees are laid end to end in ID order, and each tier divides that line into
 * equal contiguous ranges, so a node of one tier talks to few nodes of the next. A committee registered later shares the
 * ranges of the genesis committee whose ID is congruent modulo the number of genesis committees.
 *
 * @param committees the genesis committees; the list never changes, because routing depends on its size
 * @param ledgerPartitions the list never changes size
 */
public record NetworkDirectory(
        NetworkParameters parameters,
        List<Organization> organizations,
        List<Operator> operators,
        List<Committee> committees,
        List<LedgerPartition> ledgerPartitions,
        List<GatewayGroup> gatewayGroups,
        List<WatchtowerGroup> watchtowerGroups) {

    /** A party that runs servers, and the PEM certificate of the CA that issues their TLS certificates. */
    public record Organization(String name, String caCertificate) {}

    /** A guarantor: its organization, its voting key and the nodes that serve its shard map. */
    public record Operator(String organization, PublicKey key, List<Endpoint> seedEndpoints) {
        public Operator {
            seedEndpoints = List.copyOf(seedEndpoints);
        }
    }

    /** The nodes of one ledger partition. {@code mirror} is null for a partition without one. */
    public record LedgerPartition(
            Endpoint primary, @Nullable Endpoint mirror) {}

    /** Gateways of one acquirer that replicate one another's outboxes. */
    public record GatewayGroup(List<Endpoint> members) {
        public GatewayGroup {
            members = List.copyOf(members);
        }
    }

    /** Watchtowers that each receive every vote of one key range. */
    public record WatchtowerGroup(List<Endpoint> members) {
        public WatchtowerGroup {
            members = List.copyOf(members);
        }
    }

    public NetworkDirectory {
        organizations = List.copyOf(organizations);
        operators = List.copyOf(operators);
        committees = List.copyOf(committees);
        ledgerPartitions = List.copyOf(ledgerPartitions);
        gatewayGroups = List.copyOf(gatewayGroups);
        watchtowerGroups = List.copyOf(watchtowerGroups);
        if (committees.isEmpty()) {
            throw new IllegalArgumentException("committees must not be empty");
        }
    }

    public static NetworkDirectory read(Path path) {
        return Json.read(path, NetworkDirectory.class);
    }

    /** Returns the PEM CA certificate of each organization, by name. */
    public Map<String, String> getCaCertificates() {
        Map<String, String> certificates = new LinkedHashMap<>();
        organizations.forEach(organization -> certificates.put(organization.name(), organization.caCertificate()));
        return certificates;
    }

    public NetworkDirectory withCaCertificate(String name, String caCertificate) {
        return new NetworkDirectory(
                parameters,
                organizations.stream()
                        .map(organization ->
                                organization.name().equals(name) ? new Organization(name, caCertificate) : organization)
                        .toList(),
                operators,
                committees,
                ledgerPartitions,
                gatewayGroups,
                watchtowerGroups);
    }

    /** Returns the primaries and mirrors, the primary of partition 0 first. */
    public List<Endpoint> listLedgerNodes() {
        return ledgerPartitions.stream()
                .flatMap(partition ->
                        Stream.concat(Stream.of(partition.primary()), Stream.ofNullable(partition.mirror())))
                .toList();
    }

    /** Returns the organizations that run gateways. */
    public List<String> listAcquirers() {
        return gatewayGroups.stream()
                .flatMap(group -> group.members().stream())
                .map(Endpoint::organization)
                .distinct()
                .toList();
    }

    /**
     * Returns {@code acquirer}, or the only one if it is null. An API key does not name its acquirer, and any other that
     * received the key could reverse the merchant's payments.
     */
    public String resolveAcquirer(@Nullable String acquirer) {
        List<String> acquirers = listAcquirers();
        if (acquirer == null ? acquirers.size() != 1 : !acquirers.contains(acquirer)) {
            throw new IllegalArgumentException("acquirer must name the issuer of the API key, one of %s, got %s"
                    .formatted(acquirers, acquirer == null ? "none" : acquirer));
        }
        return acquirer == null ? acquirers.getFirst() : acquirer;
    }

    /** Returns the other node of the ledger pair of {@code node}, or null if it belongs to no pair. */
    public @Nullable Endpoint findLedgerPeer(Endpoint node) {
        for (LedgerPartition partition : ledgerPartitions) {
            if (node.equals(partition.primary())) {
                return partition.mirror();
            }
            if (node.equals(partition.mirror())) {
                return partition.primary();
            }
        }
        return null;
    }

    public Optional<Operator> findOperator(PublicKey key) {
        return operators.stream().filter(operator -> operator.key().equals(key)).findFirst();
    }

    public Optional<Operator> findOperator(String organization) {
        return operators.stream()
                .filter(operator -> operator.organization().equals(organization))
                .findFirst();
    }

    /** Returns whether this directory gives the name of {@code operator} to another party. */
    public boolean isNameTaken(OperatorRecord operator) {
        return findOperator(operator.organization())
                .map(known -> !known.key().equals(operator.key()))
                .orElseGet(() -> getCaCertificates().containsKey(operator.organization()));
    }

    /**
     * Returns the routing entry of a registered or announced operator.
     *
     * @throws IllegalArgumentException if its name is taken, or its addresses are missing or malformed
     */
    public Operator resolveOperator(OperatorRecord operator) {
        if (isNameTaken(operator)) {
            throw new IllegalArgumentException(
                    "the network already has an organization named '%s'".formatted(operator.organization()));
        }
        Arguments.requirePositive("seed address count", operator.seedAddresses().size());
        return new Operator(
                operator.organization(),
                operator.key(),
                operator.seedAddresses().stream()
                        .map(address -> Endpoint.of(operator.organization(), address))
                        .toList());
    }

    /** Returns the genesis committee with this ID. */
    public Optional<Committee> findCommittee(int committeeId) {
        return committees.stream()
                .filter(committee -> committee.id() == committeeId)
                .findFirst();
    }

    /** Returns the index of the ledger partition that holds the locks of {@code partitionKey}. */
    public int getLedgerPartitionIndex(long partitionKey) {
        return getRangeIndex(partitionKey, ledgerPartitions.size());
    }

    /** Returns the index of the ledger partition that holds the balance and bond of {@code account}. */
    public int getAccountPartitionIndex(PublicKey account) {
        return (int) ((PartitionKey.hashKey(parameters.networkId(), account) * ledgerPartitions.size()) >>> 32);
    }

    /** Returns the index of the preferred gateway group for {@code partitionKey}. */
    public int getGatewayGroupIndex(long partitionKey) {
        return getRangeIndex(partitionKey, gatewayGroups.size());
    }

    /** Returns the index of the preferred member within the preferred gateway group. */
    public int getGatewayMemberIndex(long partitionKey) {
        int memberCount =
                gatewayGroups.get(getGatewayGroupIndex(partitionKey)).members().size();
        return getRangeIndex(partitionKey, gatewayGroups.size() * memberCount) % memberCount;
    }

    /** Returns the index of the watchtower group that receives the votes of {@code partitionKey}. */
    public int getWatchtowerGroupIndex(long partitionKey) {
        return getRangeIndex(partitionKey, watchtowerGroups.size());
    }

    /**
     * Returns, in ascending order, the keys inside the key spaces of {@code committeeIds} at which a lane ends and the next starts. The
     * lanes are the gateway groups of the acquirer that has the most. A boundary is rounded down, so it may be one key early.
     */
    public List<Long> listLaneBoundaries(List<Integer> committeeIds) {
        long laneCount = listAcquirers().stream()
                .mapToLong(acquirer -> gatewayGroups.stream()
                        .filter(group ->
                                group.members().getFirst().organization().equals(acquirer))
                        .count())
                .max()
                .orElse(1);
        return committeeIds.stream()
                .sorted()
                .flatMap(committeeId -> LongStream.range(1, laneCount)
                        .filter(part -> (committeeId * laneCount + part) % committees.size() == 0)
                        .mapToObj(part -> PartitionKey.of(committeeId, PartitionKey.HASH_COUNT * part / laneCount)))
                .toList();
    }

    /** Returns which of {@code rangeCount} equal contiguous ranges holds {@code partitionKey}. */
    public int getRangeIndex(long partitionKey, int rangeCount) {
        if (rangeCount < 1) {
            throw new IllegalArgumentException("rangeCount must be positive, got " + rangeCount);
        }
        long committeeIndex = PartitionKey.getCommitteeId(partitionKey) % committees.size();
        long scaledOwnerHash = (PartitionKey.getKeyHash(partitionKey) * rangeCount) >>> 32;
        return (int) ((committeeIndex * rangeCount + scaledOwnerHash) / committees.size());
    }
}
