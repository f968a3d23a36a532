package org.signonce.watchtower;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.watchtower.VoteReport;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Responder;

/**
 * The reports of callers whose votes must all be verified first. They use one worker thread, for a few milliseconds at a
 * time, and connections take turns. However large one is, it therefore delays neither an acquirer's report nor another
 * caller's.
 */
final class PublicReportQueue {
    private static final int SLICE_VOTES = 128;

    /** A connection may add a report while it has less than this waiting. */
    private static final int SMALL_REPORT_BYTES = 64 << 10;

    /** Larger reports leave room for the small ones. */
    private static final int MAX_BYTES_FOR_LARGE_REPORT = 4 << 20;

    private static final int MAX_BYTES_FOR_SMALL_REPORT = 12 << 20;

    /** The nodes of a vote tree and the vote that one leaf decodes to. In a run, a leaf takes no byte of the report. */
    private static final int DECODED_LEAF_BYTES = 200;

    private static final int DECODED_ROOT_BYTES = 300;

    /** @param sizeBytes what the report's vote trees and signatures take in memory */
    private record DecodedReport(List<List<Certificate>> slices, long sizeBytes) {}

    /** One use of the worker thread, which runs {@code onFinished} afterwards. */
    @FunctionalInterface
    private interface Step {
        void run(Runnable onFinished);
    }

    private static final class Connection {
        final Deque<Step> steps = new ArrayDeque<>();
        int queuedBytes;
    }

    private final Environment environment;
    private final NetworkId networkId;
    private final OverlapDetector detector;
    private final ReportSource source;

    /** In the order of their turns. */
    private final SequencedMap<Long, Connection> connections = new LinkedHashMap<>();

    private int queuedBytes;
    /** The sizes of the decoded reports, the small and the large ones apart. One large report can exceed both limits. */
    private long smallDecodedBytes;

    private long largeDecodedBytes;

    PublicReportQueue(Environment environment, NetworkId networkId, OverlapDetector detector, ReportSource source) {
        this.environment = environment;
        this.networkId = networkId;
        this.detector = detector;
        this.source = source;
    }

    /** Answers once {@code report} is decoded, with a refusal if it has no space then. Returns false, without an answer, if a limit is reached. */
    boolean tryAdd(long connectionId, VoteReport report, Responder<Empty> responder) {
        Connection connection = connections.getOrDefault(connectionId, new Connection());
        int reportBytes = getChargedBytes(report);
        int maxBytes = reportBytes > SMALL_REPORT_BYTES ? MAX_BYTES_FOR_LARGE_REPORT : MAX_BYTES_FOR_SMALL_REPORT;
        if (connection.queuedBytes >= SMALL_REPORT_BYTES || queuedBytes >= maxBytes) {
            return false;
        }
        connection.queuedBytes += reportBytes;
        queuedBytes += reportBytes;
        connection.steps.add(onFinished -> environment.offload(() -> decodeSlices(report), slices -> {
            addSlices(connection, report, slices, responder);
            onFinished.run();
        }));
        if (connections.putIfAbsent(connectionId, connection) == null && connections.size() == 1) {
            runNextStep();
        }
        return true;
    }

    /** A connection stays first in {@link #connections} while its step runs. */
    private void runNextStep() {
        Map.Entry<Long, Connection> turn = connections.firstEntry();
        if (turn == null) {
            return;
        }
        turn.getValue().steps.remove().run(() -> {
            connections.pollFirstEntry();
            if (!turn.getValue().steps.isEmpty()) {
                connections.put(turn.getKey(), turn.getValue());
            }
            runNextStep();
        });
    }

    private void addSlices(
            Connection connection, VoteReport report, CallResult<DecodedReport> decoded, Responder<Empty> responder) {
        switch (decoded) {
            case CallResult.Success<DecodedReport>(DecodedReport(var slices, long sizeBytes)) -> {
                if (sizeBytes > SMALL_REPORT_BYTES
                        ? largeDecodedBytes >= MAX_BYTES_FOR_LARGE_REPORT
                        : smallDecodedBytes >= MAX_BYTES_FOR_SMALL_REPORT) {
                    responder.fail(
                            ErrorCode.OVERLOADED,
                            "no space for a report that decodes to %d bytes".formatted(sizeBytes));
                } else {
                    responder.respond(Empty.INSTANCE);
                    addDecodedBytes(sizeBytes, 1);
                    slices.forEach(slice -> connection.steps.add(
                            onFinished -> detector.addUntrusted(source, report.conflictRefused(), slice, onFinished)));
                    connection.steps.add(onFinished -> {
                        addDecodedBytes(sizeBytes, -1);
                        environment.execute(onFinished);
                    });
                }
            }
            case CallResult.Failure<DecodedReport> failure -> responder.fail(failure.code(), failure.message());
        }
        int reportBytes = getChargedBytes(report);
        connection.steps.add(onFinished -> {
            connection.queuedBytes -= reportBytes;
            queuedBytes -= reportBytes;
            environment.execute(onFinished);
        });
    }

    private void addDecodedBytes(long sizeBytes, int sign) {
        if (sizeBytes > SMALL_REPORT_BYTES) {
            largeDecodedBytes += sign * sizeBytes;
        } else {
            smallDecodedBytes += sign * sizeBytes;
        }
    }

    private CallResult<DecodedReport> decodeSlices(VoteReport report) {
        List<Certificate> certificates;
        try {
            certificates = CertificateBundle.CODEC
                    .decode(networkId, report.encodedBundle())
                    .certificates();
        } catch (DecodeException exception) {
            return new CallResult.Failure<>(
                    ErrorCode.MALFORMED, "invalid certificate bundle: " + exception.getMessage());
        }
        List<List<Certificate>> slices = new ArrayList<>();
        int voteCount = SLICE_VOTES;
        for (Certificate certificate : certificates) {
            if (voteCount >= SLICE_VOTES) {
                slices.add(new ArrayList<>());
                voteCount = 0;
            }
            slices.getLast().add(certificate);
            voteCount += certificate.votes().size();
        }
        Set<SignedRoot> roots = Collections.newSetFromMap(new IdentityHashMap<>());
        certificates.forEach(certificate -> certificate.votes().forEach(vote -> roots.add(vote.root())));
        long leafCount = roots.stream()
                .map(SignedRoot::tree)
                .distinct()
                .mapToLong(VoteTree::getLeafCount)
                .sum();
        return new CallResult.Success<>(
                new DecodedReport(slices, leafCount * DECODED_LEAF_BYTES + (long) roots.size() * DECODED_ROOT_BYTES));
    }

    /** Includes the queue's own memory, so that empty reports are bounded too. */
    private static int getChargedBytes(VoteReport report) {
        return report.encodedBundle().length + 128;
    }
}
