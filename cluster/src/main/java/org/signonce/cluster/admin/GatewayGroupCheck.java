package org.signonce.cluster.admin;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.node.GatewaySetup;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.gateway.replication.HomeMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Compares a cluster directory with the running gateways. An outdated one lacks a group, or has a replaced reversal key. */
public final class GatewayGroupCheck {
    /** These decide what an acquirer accepts and reaches. The other settings may follow a gateway's machine. */
    private static final Set<String> POLICY_SETTINGS =
            Set.of("min_quorum_overlap", "extra_votes", "extra_vote_amount", "webhook_allowed_networks");

    private GatewayGroupCheck() {}

    /**
     * Returns the settings that all running gateways share, and that a new group needs besides those of the topology. Throws unless a
     * gateway answers, and all that answer have one policy, and the groups and the reversal key of {@code deployment}.
     */
    public static Map<String, Object> fetchSettingsOfNewGroup(Deployment deployment) {
        Map<String, GatewaySetup> setups;
        try (var session = new AdminSession(deployment, Deployment.ACQUIRER_ORGANIZATION, Duration.ZERO, _ -> {})) {
            requireAllGroups(session);
            callGateways(session, HomeMethods.GET_STATUS).forEach((name, status) -> {
                if (status.groupCount() < deployment.countGatewayGroups()) {
                    throw createCountRefusal(
                            deployment,
                            name,
                            status.groupCount(),
                            "first restart each gateway with the current network.json");
                }
            });
            setups = callGateways(session, GatewaySetup.GET);
        }
        if (setups.isEmpty()) {
            throw new CallFailedException(
                    ErrorCode.UNAVAILABLE, "nothing was changed, because no gateway answers; start the gateways");
        }
        PublicKey reversalKey = deployment.readReversalKey().getPublicKey();
        setups.forEach((name, setup) -> {
            if (!setup.reversalKey().equals(reversalKey)) {
                throw createRefusal(
                        "%s runs with another reversal key than the cluster directory has; give both the current key"
                                .formatted(name));
            }
        });
        return selectSharedSettings(deployment, setups);
    }

    /**
     * Returns the settings that an existing {@code gateway} has besides those of the topology, or those that the others share if it is
     * down. Throws unless a running gateway lists it, and all that do have its address.
     */
    public static Map<String, Object> fetchSettingsOfGateway(Deployment deployment, NodeSpec gateway) {
        Map<String, GatewaySetup> setups;
        Deployment extended = deployment.findNode(gateway.name()).isEmpty() ? deployment.withNode(gateway) : deployment;
        try (var session = new AdminSession(extended, Deployment.ACQUIRER_ORGANIZATION, Duration.ZERO, _ -> {})) {
            setups = callGateways(session, GatewaySetup.GET);
        }
        int index = extended.listNodes(Role.GATEWAY).indexOf(gateway);
        Set<String> addresses = setups.values().stream()
                .flatMap(setup -> setup.gatewayAddresses().stream().skip(index).limit(1))
                .collect(Collectors.toCollection(TreeSet::new));
        if (addresses.isEmpty()) {
            throw new CallFailedException(
                    ErrorCode.UNAVAILABLE,
                    "nothing was changed, because no running gateway lists %s; check its address, and start the gateways"
                            .formatted(gateway.name()));
        }
        String address = gateway.toEndpoint().toAddress();
        if (!addresses.equals(Set.of(address))) {
            throw createRefusal("the running gateways list %s at %s, not at %s"
                    .formatted(gateway.name(), String.join(" or ", addresses), address));
        }
        GatewaySetup own = setups.get(gateway.name());
        if (own == null) {
            return selectSharedSettings(deployment, setups);
        }
        Map<String, Object> settings = selectSharedSettings(deployment, Map.of(gateway.name(), own));
        if (!own.settings().memberSites().isEmpty()) {
            settings.put("member_sites", own.settings().memberSites());
        }
        return settings;
    }

    /** Throws if a running gateway has more groups than the session's cluster directory. */
    static void requireAllGroups(AdminSession session) {
        callGateways(session, HomeMethods.GET_STATUS).forEach((name, status) -> {
            if (status.groupCount() > session.deployment.countGatewayGroups()) {
                throw createCountRefusal(
                        session.deployment,
                        name,
                        status.groupCount(),
                        "use the newest cluster directory, or run 'signonce node recover' for each gateway that it lacks");
            }
        });
    }

    private static Map<String, Object> selectSharedSettings(Deployment deployment, Map<String, GatewaySetup> setups) {
        Map<String, Object> topologySettings = deployment.topology().settings().getOrDefault(Role.GATEWAY, Map.of());
        Map<String, Map<?, ?>> settingsByGateway = new LinkedHashMap<>();
        setups.forEach((name, setup) -> settingsByGateway.put(name, describeSettings(setup.settings())));
        Map<String, Object> shared = new LinkedHashMap<>();
        describeSettings(GatewayConfig.DEFAULTS).forEach((key, defaultValue) -> {
            String setting = key.toString();
            Map<Object, List<String>> gatewaysByValue = settingsByGateway.entrySet().stream()
                    .collect(Collectors.groupingBy(
                            entry -> entry.getValue().get(key),
                            LinkedHashMap::new,
                            Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
            Object value = gatewaysByValue.keySet().iterator().next();
            if (gatewaysByValue.size() > 1 && POLICY_SETTINGS.contains(setting)) {
                throw createRefusal(
                        "the gateways differ in %s: %s; give them one value".formatted(setting, gatewaysByValue));
            } else if (gatewaysByValue.size() == 1
                    && !setting.equals("member_sites")
                    && (!value.equals(defaultValue) || topologySettings.containsKey(setting))) {
                shared.put(setting, value);
            }
        });
        return shared;
    }

    private static Map<?, ?> describeSettings(GatewayConfig settings) {
        return Json.getMapper().convertValue(settings, Map.class);
    }

    /** Returns the answers by the gateway's name, and omits the gateways that are down. */
    private static <R> Map<String, R> callGateways(AdminSession session, Method<Empty, R> method) {
        List<NodeSpec> gateways = session.deployment.listNodes(Role.GATEWAY);
        Map<Endpoint, CallResult<R>> results =
                session.callNodes(gateways.stream().map(NodeSpec::toEndpoint).toList(), method, Empty.INSTANCE);
        Map<String, R> answers = new LinkedHashMap<>();
        for (NodeSpec gateway : gateways) {
            CallResult<R> result = results.get(gateway.toEndpoint());
            if (result instanceof CallResult.Success<R>(R answer)) {
                answers.put(gateway.name(), answer);
            } else if (result instanceof CallResult.Failure<R> failure && failure.code() == ErrorCode.UNKNOWN_METHOD) {
                throw new CallFailedException(
                        ErrorCode.UNAVAILABLE,
                        "nothing was changed, because %s runs an older release; upgrade all gateways first"
                                .formatted(gateway.name()));
            }
        }
        return answers;
    }

    private static CallFailedException createCountRefusal(
            Deployment deployment, String gatewayName, int groupCount, String remedy) {
        return createRefusal("the gateway group count is %d at %s and %d in the cluster directory; %s"
                .formatted(groupCount, gatewayName, deployment.countGatewayGroups(), remedy));
    }

    private static CallFailedException createRefusal(String reason) {
        return new CallFailedException(ErrorCode.FAILED_PRECONDITION, "nothing was changed, because " + reason);
    }
}
