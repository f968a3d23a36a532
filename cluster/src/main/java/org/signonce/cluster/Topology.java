package org.signonce.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;

/**
 * The shape of a network, independent of hosts and ports. Every JSON key is optional.
 *
 * @param operators number of guarantor operators; by default those of one committee
 * @param nodesPerOperator guarantor processes of each operator
 * @param committeeSize n, the number of operators in a committee; by default as many as possible
 * @param threshold k, the number of votes in a certificate; by default {@link CommitteeQuorum#createDefault}
 * @param committees number of genesis committees; 0 selects the fewest that include every operator
 * @param shardsPerCommittee least initial shards of a committee at each operator, besides which each lane has its own; 1 by default;
 *     0 selects {@code nodesPerOperator}
 * @param replicationFactor members of each shard; 0 selects 3, or {@code nodesPerOperator} if that is less
 * @param ledgerPartitions number of ledger partitions; by default one for each lane, and at least two
 * @param ledgerMirrors whether each ledger partition has a synchronous mirror
 * @param gatewayGroups number of groups of three gateways, which is the number of lanes
 * @param watchtowers number of watchtower processes; by default a pair for every two lanes, or for each of an odd number
 * @param batchIntervalMillis ledger time between two batches
 * @param confirmationDepth batches after which a sealed batch is confirmed
 * @param acceptMarginMillis a receiver refuses a lock whose fallback time is nearer than this
 * @param lockLifetimeMillis the lifetime that wallets give to new locks
 * @param linkDelayMillis one-way delay that the benchmark adds to every message; the servers ignore it
 * @param linkLossRatio share of messages that the benchmark drops; the servers ignore it
 * @param heapMib heap limit by role in a local cluster; the default depends on the machine's memory
 * @param settings keys that override the defaults in each role's section of the node configuration
 * @param controller keys that override the defaults of each operator's controller
 */
@JsonDeserialize(builder = Topology.Builder.class)
public record Topology(
        int operators,
        int nodesPerOperator,
        int committeeSize,
        int threshold,
        int committees,
        int shardsPerCommittee,
        int replicationFactor,
        int ledgerPartitions,
        boolean ledgerMirrors,
        int gatewayGroups,
        int watchtowers,
        long batchIntervalMillis,
        int confirmationDepth,
        long acceptMarginMillis,
        long lockLifetimeMillis,
        int linkDelayMillis,
        double linkLossRatio,
        Map<Role, Integer> heapMib,
        Map<Role, Map<String, Object>> settings,
        Map<String, Object> controller) {
    public static final int GATEWAYS_PER_GROUP = 3;

    /** The size of a local cluster's committee, which is then 5-of-7. */
    private static final int DEFAULT_COMMITTEE_SIZE = 7;

    /** A topology that states only {@code "threshold": 3} means 3-of-5. */
    private static final int MIN_SIZE_FOR_STATED_THRESHOLD = 5;

    private static final List<String> COMMITTEE_KEYS =
            List.of("operators", "committee_size", "threshold", "committees", "shards_per_committee");

    public Topology {
        var _ = new CommitteeQuorum(threshold, committeeSize);
        requireAtLeast("operators", operators, committeeSize);
        requireAtLeast("nodes_per_operator", nodesPerOperator, 1);
        committees = committees == 0 ? Math.ceilDiv(operators, committeeSize) : committees;
        shardsPerCommittee = shardsPerCommittee == 0 ? nodesPerOperator : shardsPerCommittee;
        replicationFactor = replicationFactor == 0 ? Math.min(3, nodesPerOperator) : replicationFactor;
        requireAtLeast("replication_factor", replicationFactor, 1);
        requireAtLeast("nodes_per_operator", nodesPerOperator, replicationFactor);
        requireAtLeast("committees", committees, 1);
        requireAtLeast("shards_per_committee", shardsPerCommittee, 1);
        requireAtLeast("ledger_partitions", ledgerPartitions, 1);
        requireAtLeast("gateway_groups", gatewayGroups, 1);
        requireAtLeast("watchtowers", watchtowers, 1);
        requireAtLeast("batch_interval_millis", batchIntervalMillis, 1);
        requireAtLeast("link_delay_millis", linkDelayMillis, 0);
        if (!(linkLossRatio >= 0 && linkLossRatio < 1)) {
            throw new IllegalArgumentException("link_loss_ratio must be in [0, 1), got " + linkLossRatio);
        }
        heapMib = Collections.unmodifiableMap(new TreeMap<>(heapMib));
        settings = Collections.unmodifiableMap(new TreeMap<>(settings));
        controller = Collections.unmodifiableMap(new TreeMap<>(controller));
    }

    /** Returns a builder that holds the defaults. */
    public static Builder builder() {
        return new Builder();
    }

    public CommitteeQuorum getQuorum() {
        return new CommitteeQuorum(threshold, committeeSize);
    }

    /**
     * Returns whether {@code file} describes this topology. A committee key that the file omits matches any value,
     * because an existing cluster keeps its committees whatever the defaults are.
     */
    public boolean matchesFile(Path file) {
        if (!(Json.read(file, JsonNode.class) instanceof ObjectNode stated)) {
            throw new ConfigException(file + ": expected a JSON object", null);
        }
        JsonNode current = Json.getMapper().valueToTree(this);
        for (String key : List.of("committees", "shards_per_committee")) {
            if (stated.path(key).equals(IntNode.valueOf(0))) {
                stated.remove(key);
            }
        }
        if (stated.path("gateway_groups").asInt() > 2) {
            // Their defaults were 2 before they followed the lanes.
            List.of("ledger_partitions", "watchtowers").forEach(key -> stated.putIfAbsent(key, current.get(key)));
        }
        for (String key : COMMITTEE_KEYS) {
            if (!stated.has(key)) {
                stated.set(key, current.get(key));
            } else if (!stated.get(key).equals(current.get(key))) {
                return false;
            }
        }
        return equals(Json.convert(file.toString(), stated, Topology.class));
    }

    /** Returns the operator indexes of a genesis committee. Committees overlap once the operators are used up. */
    public List<Integer> listCommitteeOperators(int committeeId) {
        return IntStream.range(0, committeeSize)
                .mapToObj(member -> (committeeId * committeeSize + member) % operators)
                .toList();
    }

    /** Throws {@link IllegalArgumentException} if the margins do not nest. */
    public NetworkParameters createParameters(
            NetworkId networkId, PublicKey ledgerKey, PublicKey issuerKey, long genesisTimeMillis) {
        return new NetworkParameters(
                networkId,
                ledgerKey,
                issuerKey,
                genesisTimeMillis,
                batchIntervalMillis,
                confirmationDepth,
                acceptMarginMillis,
                lockLifetimeMillis);
    }

    private static void requireAtLeast(String parameter, long value, long minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException("%s must be at least %d, got %d".formatted(parameter, minimum, value));
        }
    }

    /** Has one method for each component of {@link Topology}. */
    @JsonPOJOBuilder(withPrefix = "")
    public static final class Builder {
        private @Nullable Integer operators;
        private int nodesPerOperator = 4;
        private @Nullable Integer committeeSize;
        private @Nullable Integer threshold;
        private int committees;
        private int shardsPerCommittee = 1;
        private int replicationFactor;
        private final Map<String, Object> controller = new TreeMap<>();
        private @Nullable Integer ledgerPartitions;
        private boolean ledgerMirrors = true;
        private int gatewayGroups = 1;
        private @Nullable Integer watchtowers;
        private long batchIntervalMillis = NetworkParameters.DEFAULT_BATCH_INTERVAL_MILLIS;
        private int confirmationDepth = 1;
        private long acceptMarginMillis = NetworkParameters.DEFAULT_ACCEPT_MARGIN_MILLIS;
        private long lockLifetimeMillis = NetworkParameters.DEFAULT_LOCK_LIFETIME_MILLIS;
        private int linkDelayMillis;
        private double linkLossRatio;
        private final Map<Role, Integer> heapMib = new EnumMap<>(Role.class);
        private final Map<Role, Map<String, Object>> settings = new EnumMap<>(Role.class);

        private Builder() {}

        public Builder operators(int value) {
            operators = value;
            return this;
        }

        public Builder nodesPerOperator(int value) {
            nodesPerOperator = value;
            return this;
        }

        public Builder committeeSize(int value) {
            committeeSize = value;
            return this;
        }

        public Builder threshold(int value) {
            threshold = value;
            return this;
        }

        public Builder committees(int value) {
            committees = value;
            return this;
        }

        public Builder shardsPerCommittee(int value) {
            shardsPerCommittee = value;
            return this;
        }

        public Builder replicationFactor(int value) {
            replicationFactor = value;
            return this;
        }

        public Builder controller(Map<String, Object> value) {
            controller.putAll(value);
            return this;
        }

        public Builder ledgerPartitions(int value) {
            ledgerPartitions = value;
            return this;
        }

        public Builder ledgerMirrors(boolean value) {
            ledgerMirrors = value;
            return this;
        }

        public Builder gatewayGroups(int value) {
            gatewayGroups = value;
            return this;
        }

        public Builder watchtowers(int value) {
            watchtowers = value;
            return this;
        }

        public Builder batchIntervalMillis(long value) {
            batchIntervalMillis = value;
            return this;
        }

        public Builder confirmationDepth(int value) {
            confirmationDepth = value;
            return this;
        }

        public Builder acceptMarginMillis(long value) {
            acceptMarginMillis = value;
            return this;
        }

        public Builder lockLifetimeMillis(long value) {
            lockLifetimeMillis = value;
            return this;
        }

        public Builder linkDelayMillis(int value) {
            linkDelayMillis = value;
            return this;
        }

        public Builder linkLossRatio(double value) {
            linkLossRatio = value;
            return this;
        }

        public Builder heapMib(Map<Role, Integer> value) {
            heapMib.putAll(value);
            return this;
        }

        public Builder settings(Map<Role, Map<String, Object>> value) {
            settings.putAll(value);
            return this;
        }

        public Topology build() {
            int size = committeeSize != null ? committeeSize : selectCommitteeSize();
            return new Topology(
                    operators != null ? operators : size,
                    nodesPerOperator,
                    size,
                    threshold != null
                            ? threshold
                            : CommitteeQuorum.createDefault(size).threshold(),
                    committees,
                    shardsPerCommittee,
                    replicationFactor,
                    ledgerPartitions != null ? ledgerPartitions : Math.max(2, gatewayGroups),
                    ledgerMirrors,
                    gatewayGroups,
                    watchtowers != null ? watchtowers : gatewayGroups % 2 == 0 ? gatewayGroups : 2 * gatewayGroups,
                    batchIntervalMillis,
                    confirmationDepth,
                    acceptMarginMillis,
                    lockLifetimeMillis,
                    linkDelayMillis,
                    linkLossRatio,
                    heapMib,
                    settings,
                    controller);
        }

        /** Returns the widest committee that the stated keys allow. */
        private int selectCommitteeSize() {
            if (operators != null) {
                requireAtLeast("operators", operators, 1);
            }
            int size;
            if (threshold != null) {
                size = Math.max(MIN_SIZE_FOR_STATED_THRESHOLD, CommitteeQuorum.getMaxSafeSize(threshold));
            } else if (operators == null) {
                size = DEFAULT_COMMITTEE_SIZE;
            } else {
                int committeeCount = committees > 0 ? committees : Math.ceilDiv(operators, Committee.MAX_SIZE);
                size = Math.clamp(Math.ceilDiv(operators, committeeCount), DEFAULT_COMMITTEE_SIZE, Committee.MAX_SIZE);
            }
            return operators == null ? size : Math.min(size, operators);
        }
    }
}
