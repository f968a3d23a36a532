package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** A merchant that refunds, moves its balance to a second account, and tries to leave its acquirer. */
final class Merchant {
    private static final Duration REFUND_TIMEOUT = Duration.ofSeconds(3);

    /** A transfer to the second account that took effect in batch {@code height}. */
    record Withdrawal(long height, long amount) {}

    final SigningKey key;
    final SigningKey savingsKey;
    final List<Sale> sales = new ArrayList<>();
    final List<Withdrawal> withdrawals = new ArrayList<>();

    private final Testbed testbed;
    private final TokenAuthority authority;
    private final LedgerClient ledger;
    private final GatewayClient gateways;
    private int pendingCallCount;

    Merchant(Testbed testbed, int index) {
        this.testbed = testbed;
        this.key = SigningKey.generate(testbed.random);
        this.savingsKey = SigningKey.generate(testbed.random);
        this.authority = new TokenAuthority(testbed.acquirerSecrets.tokenSecret());
        Environment environment =
                testbed.simulation.addClientMachine("merchant-" + index).boot();
        this.ledger = new LedgerClient(environment, testbed.directory, Duration.ofHours(1));
        this.gateways = new GatewayClient(environment);
    }

    PublicKey getAccount() {
        return key.getPublicKey();
    }

    GatewayCredential issueTerminalCredential(long terminalId) {
        return authority.issueTerminalCredential(getAccount(), terminalId);
    }

    Sale addSale(Payment payment) {
        Sale sale = new Sale(payment);
        sales.add(sale);
        return sale;
    }

    List<Sale> listAcceptedSales() {
        return sales.stream().filter(sale -> sale.state == Sale.State.ACCEPTED).toList();
    }

    /** Returns whether every request to the ledger has its answer. */
    boolean isIdle() {
        return pendingCallCount == 0;
    }

    void refundRandomSale() {
        List<Sale> accepted = listAcceptedSales();
        if (!accepted.isEmpty()) {
            refundSale(testbed.drawElement(accepted), _ -> {});
        }
    }

    /** Asks a random gateway to refund half of {@code sale}. A repetition uses the same refund ID and amount. */
    void refundSale(Sale sale, Consumer<SettlementOutcome> callback) {
        sale.requestedRefund = Math.ceilDiv(sale.spend.amount(), 2);
        var request =
                new RefundRequest(authority.issueMerchantCredential(getAccount()), sale.spend, 1, sale.requestedRefund);
        gateways.refundPayments(
                testbed.drawElement(testbed.listGateways()), List.of(request), REFUND_TIMEOUT, (_, outcome) -> {
                    if (outcome.refusal() == null) {
                        sale.acknowledgedRefund = sale.requestedRefund;
                        testbed.counters.increment("refund", outcome.state());
                    } else {
                        testbed.counters.increment("refund", outcome.refusal());
                    }
                    callback.accept(outcome);
                });
    }

    /** Tries to withdraw the whole balance, and after a refusal the part that the ledger reports as available. */
    void withdrawBalance() {
        this.<AccountDetails>callLedger(
                callback -> ledger.getAccountDetails(getAccount(), callback),
                account ->
                        withdraw(account.status().balance(), () -> withdraw(account.getAvailableAmount(), () -> {})));
    }

    void tryChangeAcquirer() {
        submitOperation(new Operation.RegisterReversalKey(savingsKey.getPublicKey()), decision -> {
            testbed.counters.increment("acquirer_change", decision.outcome());
            testbed.require(
                    decision.outcome().isRefusal(),
                    () -> Rule.ONE_ACQUIRER.describeViolation("account %s has a second acquirer", getAccount()));
        });
    }

    private void withdraw(long amount, Runnable onRefused) {
        if (amount > 0) {
            submitOperation(new Operation.Transfer(savingsKey.getPublicKey(), amount), decision -> {
                testbed.counters.increment("withdrawal", decision.outcome());
                if (decision.outcome().isRefusal()) {
                    onRefused.run();
                } else {
                    withdrawals.add(new Withdrawal(decision.height(), amount));
                }
            });
        }
    }

    private void submitOperation(Operation operation, Consumer<Decision> onDecided) {
        callLedger(callback -> ledger.submitOperation(ledger.signOperation(operation, key), callback), onDecided);
    }

    private <T> void callLedger(Consumer<Consumer<CallResult<T>>> call, Consumer<T> onSuccess) {
        pendingCallCount++;
        call.accept(result -> {
            pendingCallCount--;
            onSuccess.accept(result.getOrThrow());
        });
    }
}
