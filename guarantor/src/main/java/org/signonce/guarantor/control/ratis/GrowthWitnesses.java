package org.signonce.guarantor.control.ratis;

import java.util.List;
import java.util.stream.Stream;
import org.signonce.runtime.rpc.Endpoint;

/** The nodes outside an operator that know whether it has grown from one node. */
public record GrowthWitnesses(List<Endpoint> ledgerNodes, List<List<Endpoint>> gatewayGroups) {
    public static final GrowthWitnesses NONE = new GrowthWitnesses(List.of(), List.of());

    List<Endpoint> listGateways() {
        return gatewayGroups.stream().flatMap(List::stream).toList();
    }

    List<Endpoint> listNodes() {
        return Stream.concat(ledgerNodes.stream(), listGateways().stream()).toList();
    }
}
