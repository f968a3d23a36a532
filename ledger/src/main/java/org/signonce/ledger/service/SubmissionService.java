package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.signonce.ledger.state.Command;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Histogram;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/** Serves the methods that change state, and signs a receipt for each submission once it is committed. */
public final class SubmissionService {
    private final Environment environment;
    private final Partition partition;
    private final SubmissionQueue queue;
    private final SubmissionVerifier verifier;
    private final NetworkId networkId;
    private final Map<Outcome, Counter> decisionCounters = new EnumMap<>(Outcome.class);
    private final Counter overloadCounter;
    private final Histogram receiptLatency;

    public SubmissionService(Environment environment, Partition partition, SubmissionQueue queue) {
        this.environment = environment;
        this.partition = partition;
        this.queue = queue;
        verifier = new SubmissionVerifier(
                partition.getSetup().routing(), partition.getSetup().partition());
        networkId = partition.getParameters().networkId();
        overloadCounter = environment
                .getMetrics()
                .getCounter(
                        "signonce_ledger_overloaded_submissions_total",
                        "Submissions refused because the backlog was full");
        receiptLatency = environment
                .getMetrics()
                .getHistogram(
                        "signonce_ledger_receipt_seconds", "Time from the arrival of a submission to its receipt");
    }

    public void register() {
        Network network = environment.getNetwork();
        network.register(LedgerMethods.SUBMIT_CERTIFICATES, (caller, submission, responder) -> {
            Map<Integer, Committee> committeesById =
                    partition.getView().getRegistry().getCommitteesById();
            submit(caller, submission, responder, bytes -> verifier.verifyCertificates(bytes, committeesById));
        });
        network.register(
                LedgerMethods.SUBMIT_OPERATIONS,
                (caller, submission, responder) -> submit(caller, submission, responder, verifier::verifyOperations));
        network.register(
                LedgerMethods.SUBMIT_EVIDENCE,
                (caller, submission, responder) -> submit(caller, submission, responder, verifier::verifyEvidence));
    }

    private void submit(
            Caller caller,
            byte[] submission,
            Responder<Receipt> responder,
            Function<byte[], SubmissionVerifier.Verified> verification) {
        if (!partition.admit(responder)) {
            return;
        }
        Runnable release = queue.tryReserve(caller.connectionId(), submission.length);
        if (release == null) {
            overloadCounter.increment();
            responder.fail(ErrorCode.OVERLOADED, "backlog_bytes=" + queue.getBacklogBytes());
            return;
        }
        long arrivalNanos = environment.getMonotonicNanos();
        queue.addVerified(() -> {
            try {
                SubmissionVerifier.Verified verified = verification.apply(submission);
                Hash submissionHash = Receipt.hashSubmission(networkId, submission);
                return () -> apply(verified, decisions -> {
                    release.run();
                    receiptLatency.recordNanos(environment.getMonotonicNanos() - arrivalNanos);
                    responder.respond(Receipt.sign(
                            networkId,
                            submissionHash,
                            decisions,
                            partition.getSetup().ledgerKey()));
                });
            } catch (DecodeException exception) {
                return () -> {
                    release.run();
                    responder.fail(ErrorCode.MALFORMED, String.valueOf(exception.getMessage()));
                };
            }
        });
    }

    private void apply(SubmissionVerifier.Verified verified, Consumer<List<Decision>> onCommitted) {
        Command command = verified.command();
        Iterator<Decision> applied = (command == null ? List.<Decision>of() : partition.execute(command)).iterator();
        long openHeight = partition.getState().getClosedHeight() + 1;
        List<Decision> decisions = new ArrayList<>(verified.refusals().length);
        for (Outcome refusal : verified.refusals()) {
            decisions.add(refusal == null ? applied.next() : new Decision(refusal, openHeight));
            decisionCounters
                    .computeIfAbsent(decisions.getLast().outcome(), this::createDecisionCounter)
                    .increment();
        }
        partition.getLog().awaitCommitted(() -> onCommitted.accept(decisions));
    }

    private Counter createDecisionCounter(Outcome outcome) {
        return environment
                .getMetrics()
                .getCounter(
                        "signonce_ledger_decisions_total",
                        "Decisions returned, repetitions included",
                        "outcome",
                        outcome.getExternalName());
    }
}
