package org.signonce.testkit.adversary;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.ConfigException;
import org.signonce.testkit.ledger.BlockingLedgerClient;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;
import org.signonce.testkit.workload.OperatorSpec;

/** Launches the nodes of a workload's dishonest operators with {@link DishonestGuarantorMain}, and posts their bonds. */
final class DishonestOperators implements Scenario {
    private final List<OperatorSpec> specs;

    DishonestOperators(List<OperatorSpec> specs, int operatorCount) {
        this.specs = specs;
        if (listUnhealthyOperators().size() != specs.size()
                || specs.stream().anyMatch(spec -> spec.operator() >= operatorCount)) {
            throw new ConfigException(
                    "operators must name distinct indexes below %d, got %s"
                            .formatted(
                                    operatorCount,
                                    specs.stream().map(OperatorSpec::operator).toList()),
                    null);
        }
    }

    @Override
    public void configureCluster(RunContext context) {
        LocalCluster cluster = context.getCluster();
        for (OperatorSpec spec : specs) {
            for (NodeSpec node : cluster.getDeployment().listNodes(Role.GUARANTOR, spec.operator())) {
                cluster.setLaunchOptions(
                        node, DishonestGuarantorMain.createLaunchOptions(spec, context.getWorkload(), node));
            }
        }
    }

    @Override
    public void prepare(RunContext context) throws IOException, InterruptedException {
        HistoryWriter history = context.createHistoryWriter("operators");
        for (OperatorSpec spec : specs) {
            PublicKey operatorKey = spec.getOperatorKey(context.getDirectory());
            if (spec.behavior().isEquivocating()) {
                history.recordEquivocator(operatorKey.encode());
            }
            if (spec.bond() > 0 && context.getShare().index() == 0) {
                postBond(context, operatorKey, spec.bond());
            }
        }
    }

    @Override
    public Set<Integer> listUnhealthyOperators() {
        return specs.stream().map(OperatorSpec::operator).collect(Collectors.toSet());
    }

    private static void postBond(RunContext context, PublicKey operatorKey, long amount)
            throws IOException, InterruptedException {
        BlockingLedgerClient ledger = context.getLedger();
        SigningKey payerKey = SigningKey.generate(new SecureRandom());
        List<Decision> decisions = ledger.submitOperations(List.of(
                ledger.signOperation(
                        new Operation.Issue(payerKey.getPublicKey(), amount),
                        context.getCluster().getDeployment().readIssuerKey()),
                ledger.signOperation(new Operation.PostBond(operatorKey, amount), payerKey)));
        if (decisions.getLast().outcome().isRefusal()) {
            throw new IllegalStateException("the ledger refused a bond: "
                    + decisions.getLast().outcome().getExternalName());
        }
    }
}
