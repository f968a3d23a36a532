package org.signonce.gateway.http;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.signonce.client.ledger.MerchantQueries;
import org.signonce.client.ledger.MovementReader;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Finds the refund or reversal that caused each {@code REFUND_PAID} movement of a report, which is read newest first. */
final class RepaymentMatcher {
    private final MerchantQueries queries;
    private final PublicKey merchant;

    /** The matched refunds of the current batch. */
    private final Set<PaymentEvent> matchedRefunds = new HashSet<>();

    private long currentHeight;

    RepaymentMatcher(MerchantQueries queries, PublicKey merchant) {
        this.queries = queries;
        this.merchant = merchant;
    }

    void findCauses(
            Exchange exchange,
            List<MovementReader.Item> items,
            Consumer<Map<MovementReader.Position, PaymentEvent>> callback) {
        Map<MovementReader.Position, PaymentEvent> causes = new HashMap<>();
        List<MovementReader.Item> debits = items.stream()
                .filter(item -> item.movement().kind() == AccountMovement.Kind.REFUND_PAID)
                .toList();
        collectCauses(exchange, debits, causes, () -> callback.accept(causes));
    }

    private void collectCauses(
            Exchange exchange,
            List<MovementReader.Item> debits,
            Map<MovementReader.Position, PaymentEvent> causes,
            Runnable onDone) {
        if (debits.isEmpty()) {
            onDone.run();
            return;
        }
        List<MovementReader.Item> chunk = debits.subList(0, Math.min(debits.size(), PaymentQuery.MAX_IDS));
        List<Hash> spendIds =
                chunk.stream().map(item -> item.movement().reference()).toList();
        var query = new PaymentQuery(merchant, spendIds, List.of(), /* includesCertificates= */ false);
        queries.findPayments(query, AccountHandlers.forwardFailure(exchange, payments -> {
            for (MovementReader.Item debit : chunk) {
                payments.stream()
                        .filter(payment ->
                                payment.getSpend().id().equals(debit.movement().reference()))
                        .findFirst()
                        .flatMap(payment -> matchDebit(debit, payment.events()))
                        .ifPresent(cause -> causes.put(debit.position(), cause));
            }
            collectCauses(exchange, debits.subList(chunk.size(), debits.size()), causes, onDone);
        }));
    }

    /** A refund is debited whole, in its own batch or the next. Only a reversal can be a debt that is paid later, in parts. */
    private Optional<PaymentEvent> matchDebit(MovementReader.Item debit, List<PaymentEvent> repayments) {
        if (debit.position().height() != currentHeight) {
            currentHeight = debit.position().height();
            matchedRefunds.clear();
        }
        List<PaymentEvent> refunds = repayments.stream()
                .filter(event -> event.kind() == PaymentEvent.Kind.REFUNDED
                        && event.amount() == debit.movement().amount()
                        && event.position().height() + (event.isAdvanced() ? 0 : 1) == currentHeight
                        && !matchedRefunds.contains(event))
                .toList();
        if (!refunds.isEmpty()) {
            matchedRefunds.add(refunds.getLast());
        }
        return refunds.isEmpty()
                ? repayments.stream()
                        .filter(event -> event.kind() == PaymentEvent.Kind.REVERSED)
                        .findFirst()
                : Optional.of(refunds.getLast());
    }
}
