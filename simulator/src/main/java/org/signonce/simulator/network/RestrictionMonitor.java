package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.RestrictionPage;
import org.signonce.protocol.api.ledger.SettlementFeedQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;

/** Checks {@link Rule#RESTRICTED_VOTES} on every vote that leaves an honest guarantor. */
final class RestrictionMonitor {
    private static final Duration DEADLINE = Duration.ofSeconds(3);

    /** Applies to the spends for which a vote is first requested after {@code startNanos}. */
    private record Duty(LockRestriction restriction, long startNanos) {}

    private record Holder(String organization, int committeeId, PublicKey owner) {}

    private record PageKey(Endpoint primary, Endpoint partition, KeyRange keys, long cursor) {}

    private final Testbed testbed;
    private final VoteMonitor votes;
    private final Map<Holder, List<Duty>> dutiesByHolder = new HashMap<>();
    private final Map<PageKey, List<RestrictionPage.Entry>> unconfirmedPages = new HashMap<>();
    private final Map<Hash, Long> heightsByLockId = new HashMap<>();

    RestrictionMonitor(Testbed testbed, VoteMonitor votes) {
        this.testbed = testbed;
        this.votes = votes;
        testbed.simulation.getNetwork().addObserver(this::observeMessage);
    }

    /** Requires a run without faults, and that batch {@code orderHeight} has just been sealed. */
    void startDeadline(PublicKey owner, long orderHeight) {
        var duty = new Duty(
                new LockRestriction(owner, 0, orderHeight + 1, 0),
                testbed.simulation.getNowNanos() + DEADLINE.toNanos());
        for (NetworkDirectory.Operator operator : testbed.directory.operators()) {
            testbed.directory.committees().forEach(committee -> addDuty(operator.organization(), committee.id(), duty));
        }
    }

    private void addDuty(String organization, int committeeId, Duty duty) {
        dutiesByHolder
                .computeIfAbsent(
                        new Holder(organization, committeeId, duty.restriction.owner()), _ -> new ArrayList<>())
                .add(duty);
    }

    private void observeMessage(Message message) {
        if (!message.hasMethod(OwnerMethods.READ_RESTRICTIONS) && !message.hasMethod(GuarantorMethods.VOTE)) {
            return;
        }
        Endpoint node = message.hasMethod(OwnerMethods.READ_RESTRICTIONS) && !message.isRequest()
                ? message.destination()
                : message.source();
        if (testbed.directory
                .findOperator(node.organization())
                .filter(operator -> !testbed.isDishonest(operator.key()))
                .isEmpty()) {
            return;
        }
        if (message.hasMethod(OwnerMethods.READ_RESTRICTIONS)) {
            observeFeed(message);
        } else {
            message.findResponse(GuarantorMethods.VOTE).ifPresent(response -> checkVotes(message, response));
        }
    }

    /** A primary passes the cursor of a page only once all members hold that page. */
    private void observeFeed(Message message) {
        SettlementFeedQuery query = message.decodeRequest(OwnerMethods.READ_RESTRICTIONS);
        if (message.isRequest()) {
            List<RestrictionPage.Entry> entries = unconfirmedPages.remove(
                    new PageKey(message.source(), message.destination(), query.keys(), query.cursor()));
            for (RestrictionPage.Entry entry : entries == null ? List.<RestrictionPage.Entry>of() : entries) {
                testbed.counters.increment("restrictions");
                addDuty(
                        message.source().organization(),
                        entry.committeeId(),
                        new Duty(entry.restriction(), testbed.simulation.getNowNanos()));
            }
        }
        message.findResponse(OwnerMethods.READ_RESTRICTIONS)
                .filter(page -> page.cursor() != query.cursor())
                .ifPresent(page -> unconfirmedPages.put(
                        new PageKey(message.destination(), message.source(), query.keys(), page.cursor()),
                        page.entries()));
    }

    private void checkVotes(Message message, VoteResponse response) {
        List<Payment> payments = message.decodeRequest(GuarantorMethods.VOTE).payments();
        Set<Integer> refusedIndexes =
                response.refusals().stream().map(VoteRefusal::index).collect(Collectors.toSet());
        for (int index = 0; index < payments.size(); index++) {
            if (!refusedIndexes.contains(index)) {
                checkVote(message.source().organization(), payments.get(index));
            }
        }
    }

    private void checkVote(String organization, Payment payment) {
        Spend spend = payment.spend();
        if (VoteRequest.hasProofs(payment)) {
            payment.locks()
                    .forEach(proven -> heightsByLockId.putIfAbsent(
                            proven.lock().computeId(testbed.networkId),
                            proven.proof().getCreationHeight()));
        }
        for (Duty duty :
                dutiesByHolder.getOrDefault(new Holder(organization, spend.committeeId(), spend.owner()), List.of())) {
            testbed.require(
                    votes.getFirstRequestNanos(spend) <= duty.startNanos
                            || spend.inputs().stream()
                                    .noneMatch(input -> duty.restriction.coversLock(
                                            heightsByLockId.getOrDefault(input.lockId(), -1L))),
                    () -> Rule.RESTRICTED_VOTES.describeViolation(
                            "%s voted for %s under %s", organization, spend.id(), duty.restriction));
        }
    }
}
