package org.signonce.testkit.adversary;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.SenderKind;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.testkit.ledger.BlockingLedgerClient;
import org.signonce.testkit.load.WalletKeys;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.OperatorSpec;

/** The connections, history and counters of one scenario. Its methods block, and are thread-safe. */
final class Attacker {
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(5);

    private final RunContext context;
    private final String name;
    private final HistoryWriter history;
    private final VoteCollector voteCollector;
    private final TargetTerminal terminal;
    private final ProductionEnvironment environment;
    private final RandomGenerator random;
    private volatile boolean isMeasuring;
    private volatile long measureStartMillis;

    Attacker(RunContext context, String name) {
        this.context = context;
        this.name = name;
        this.history = context.createHistoryWriter(name);
        this.environment = context.createEnvironment(name);
        this.voteCollector = new VoteCollector(environment, context.getDirectory(), history);
        this.terminal = new TargetTerminal(environment, context, history);
        this.random = new Random(Objects.hash(
                context.getWorkload().seed(), name, context.getShare().index()));
    }

    RunContext getContext() {
        return context;
    }

    ProductionEnvironment getEnvironment() {
        return environment;
    }

    HistoryWriter getHistory() {
        return history;
    }

    VoteCollector getVoteCollector() {
        return voteCollector;
    }

    TargetTerminal getTerminal() {
        return terminal;
    }

    RandomGenerator getRandom() {
        return random;
    }

    NetworkParameters getParameters() {
        return context.getDirectory().parameters();
    }

    Committee getCommittee(int committeeId) {
        return context.getDirectory().findCommittee(committeeId).orElseThrow();
    }

    /** Returns the members that the workload runs with one of {@code behaviors}. */
    MemberSet getMembersWithBehavior(Committee committee, OperatorSpec.Behavior... behaviors) {
        MemberSet members = MemberSet.EMPTY;
        for (OperatorSpec spec : context.getWorkload().operators()) {
            int memberIndex = committee.operators().indexOf(spec.getOperatorKey(context.getDirectory()));
            if (memberIndex >= 0 && List.of(behaviors).contains(spec.behavior())) {
                members = members.with(memberIndex);
            }
        }
        return members;
    }

    /** Returns the members that follow the protocol. */
    MemberSet getHonestMembers(int committeeId) {
        Committee committee = getCommittee(committeeId);
        return committee.getMembers().subtract(getMembersWithBehavior(committee, OperatorSpec.Behavior.values()));
    }

    /** Returns the members that give a valid vote in time for a spend without a conflict. */
    MemberSet getResponsiveMembers(int committeeId) {
        return getHonestMembers(committeeId)
                .union(getMembersWithBehavior(
                        getCommittee(committeeId),
                        OperatorSpec.Behavior.EQUIVOCATING,
                        OperatorSpec.Behavior.DENYING_VOTES));
    }

    /**
     * Returns the equivocators and as few honest members as complete a quorum, starting at a random one. It takes no
     * honest member of {@code excludedMembers}, so the result may be smaller than a quorum.
     */
    MemberSet chooseMinimalQuorum(int committeeId, MemberSet excludedMembers) {
        Committee committee = getCommittee(committeeId);
        MemberSet members = getMembersWithBehavior(
                committee, OperatorSpec.Behavior.EQUIVOCATING, OperatorSpec.Behavior.DENYING_VOTES);
        MemberSet candidateMembers = getHonestMembers(committeeId).subtract(excludedMembers);
        int firstMember = random.nextInt(committee.size());
        for (int step = 0; step < committee.size() && members.size() < committee.threshold(); step++) {
            members = members.union(candidateMembers.intersect(MemberSet.of((firstMember + step) % committee.size())));
        }
        return members;
    }

    /** Returns the members that give a valid vote, however late. */
    MemberSet getVotingMembers(int committeeId) {
        return getResponsiveMembers(committeeId)
                .union(getMembersWithBehavior(getCommittee(committeeId), OperatorSpec.Behavior.SLOW));
    }

    /** Asks the members in {@code askedMembers} for their votes on {@code payment}, which no receiver sees. */
    CertificateBuilder collectVotes(Payment payment, MemberSet askedMembers) throws InterruptedException {
        var builder =
                new CertificateBuilder(payment, getCommittee(payment.spend().committeeId()), askedMembers);
        voteCollector.collectAllAnswers(List.of(builder), VOTE_TIMEOUT);
        return builder;
    }

    /** Signs a spend of {@code coins} to {@code account}. */
    Payment signToAccount(Coins coins, PublicKey account) {
        return coins.signPayment(new Payee.Account(account), PaymentId.createRandom(0, random));
    }

    Payment signToOwner(Coins coins) {
        return signToAccount(coins, coins.ownerKey().getPublicKey());
    }

    /** Counts {@code outcome} under {@code counterPrefix} by its refusal code or its status, and returns it. */
    PaymentOutcome countOutcome(String counterPrefix, PaymentOutcome outcome) {
        Enum<?> label = outcome.refusal() != null ? outcome.refusal() : outcome.status();
        addCount(counterPrefix + "." + label.name().toLowerCase(Locale.ROOT), 1);
        return outcome;
    }

    /** Waits until the bonds have paid their claims, which happens when the claim window closes. */
    void awaitClaimPayments(long timeoutMillis) throws InterruptedException {
        BlockingLedgerClient ledger = context.getLedger();
        // Claims reach the bond's partition with the batch that holds them.
        ledger.awaitSealed(0, ledger.fetchSealedHeight() + 2);
        long deadlineMillis = System.currentTimeMillis() + timeoutMillis;
        for (OperatorSpec operator : context.getWorkload().operators()) {
            PublicKey key = operator.getOperatorKey(context.getDirectory());
            BondStatus bond = ledger.runCall((client, callback) -> client.getBond(key, callback));
            while (bond.pendingClaimAmount() > 0 && bond.amount() > 0 && System.currentTimeMillis() < deadlineMillis) {
                Thread.sleep(500);
                bond = ledger.runCall((client, callback) -> client.getBond(key, callback));
            }
            addCount("max_frozen_bonds.operator_" + operator.operator(), bond.isFrozen() ? 1 : 0);
        }
    }

    WalletKeys createOwnerKeys(int count) {
        return WalletKeys.generate(context.getDirectory(), count);
    }

    /** Signs a new payment of {@code coins} to the merchant, to be sent to the members in {@code askedMembers}. */
    CertificateBuilder createBuilder(Coins coins, MemberSet askedMembers) {
        return new CertificateBuilder(terminal.signPayment(coins), getCommittee(coins.getCommitteeId()), askedMembers);
    }

    CertificateBuilder createResponsiveBuilder(Payment payment) {
        int committeeId = payment.spend().committeeId();
        return new CertificateBuilder(payment, getCommittee(committeeId), getResponsiveMembers(committeeId));
    }

    /** Pays honestly from coins that the attack must have left usable. */
    void payFollowUp(Coins coins) throws InterruptedException {
        TapResult result = terminal.runTap(terminal.beginPurchase(coins), SenderKind.HONEST);
        addCount(name + ".follow_up." + result.status().name().toLowerCase(Locale.ROOT), 1);
    }

    boolean isMeasuring() {
        return isMeasuring;
    }

    void beginMeasuring() {
        measureStartMillis = System.currentTimeMillis();
        isMeasuring = true;
    }

    /** Sleeps until the next multiple of {@code intervalMillis} after the start of the measured interval, unless it is 0. */
    void awaitBurst(long intervalMillis) throws InterruptedException {
        if (intervalMillis > 0) {
            Thread.sleep(Math.floorMod(measureStartMillis - System.currentTimeMillis(), intervalMillis));
        }
    }

    /** Counts only from the start of the measured interval. */
    void addCount(String counterName, long value) {
        if (isMeasuring) {
            context.getCounters().add(counterName, value);
        }
    }

    /** Submits the votes as they are, quorum or not, and records what the ledger was shown and what it decided. */
    List<Decision> submitToLedger(List<CertificateBuilder> builders) throws InterruptedException {
        long sendTimeMillis = System.currentTimeMillis();
        List<Certificate> certificates =
                builders.stream().map(CertificateBuilder::toCertificate).toList();
        List<Decision> decisions = certificates.isEmpty()
                ? List.of()
                : context.getLedger().runCall((ledger, callback) -> ledger.submitCertificates(certificates, callback));
        long receiptTimeMillis = System.currentTimeMillis();
        // A stalled ledger has seen nothing before it answers, so a late answer moves the time of showing.
        long shownTimeMillis = Math.max(sendTimeMillis, receiptTimeMillis - 1_000);
        for (int index = 0; index < builders.size(); index++) {
            CertificateBuilder builder = builders.get(index);
            Decision decision = decisions.get(index);
            byte[] spend = builder.getPayment().spend().encode();
            if (builder.hasQuorum() && !decision.outcome().isRefusal()) {
                history.recordCertificate(spend, builder.getVoters().bits(), shownTimeMillis);
            }
            history.recordSpendReceipt(
                    spend, decision.height(), decision.outcome().isRefusal(), receiptTimeMillis);
            addCount(name + ".ledger." + decision.outcome().getExternalName(), 1);
        }
        return decisions;
    }

    static <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("a call of a cheating sender did not complete", e);
        }
    }
}
