package org.signonce.simulator.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.MovementPage;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.ReversalStatus;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.simulator.network.BlockingLedger;

/** A ledger primary that lacks a method causes a retryable error, and the client substitutes no other method. */
class MissingMethodTest {
    private final StoredNetwork network = new StoredNetwork();
    private final Set<Integer> calledMethodIds = new HashSet<>();

    @Test
    void everyLedgerQueryFailsRetryably() {
        network.servers.start();
        network.openClients();
        network.registerMerchantAndFundWallet(new BlockingLedger(network.testbed), 1_000);
        Spend spend = network.sell(100).payment().spend();
        network.stopOrganization("ledger");
        network.testbed
                .directory
                .ledgerPartitions()
                .forEach(partition ->
                        network.testbed.getMachine(partition.primary()).boot());
        SimulatedMachine caller = network.simulation.addClientMachine("caller");
        network.simulation.getNetwork().addObserver(message -> {
            if (message.source().equals(caller.getEndpoint())) {
                calledMethodIds.add(message.request().method().id());
            }
        });
        var ledger = new LedgerClient(caller.boot(), network.testbed.directory, Duration.ofSeconds(1));
        var query = new MovementQuery(spend.owner(), 0, Long.MAX_VALUE, Long.MAX_VALUE, 8);

        this.<SpendDetails>assertFailsRetryably(callback -> ledger.getSpendDetails(spend, callback));
        this.<List<ReversalStatus>>assertFailsRetryably(callback -> ledger.proveReversals(List.of(spend), callback));
        this.<AccountDetails>assertFailsRetryably(callback -> ledger.getAccountDetails(spend.owner(), callback));
        this.<ClaimTotals>assertFailsRetryably(callback -> ledger.getClaimTotals(spend.owner(), callback));
        this.<BondDetails>assertFailsRetryably(callback -> ledger.getBondDetails(spend.owner(), callback));
        this.<MovementPage>assertFailsRetryably(callback -> ledger.getMovements(0, query, callback));
        this.<NetworkPolicy>assertFailsRetryably(ledger::getPolicy);
    }

    private <T> void assertFailsRetryably(Consumer<Consumer<CallResult<T>>> query) {
        calledMethodIds.clear();
        assertThat(network.simulation.await(query))
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code())
                                .isEqualTo(ErrorCode.UNKNOWN_METHOD)
                                .matches(ErrorCode::isRetryable));
        // The call to another partition may still be retrying.
        network.simulation.runFor(Duration.ofSeconds(3));
        assertThat(calledMethodIds).hasSize(1);
    }
}
