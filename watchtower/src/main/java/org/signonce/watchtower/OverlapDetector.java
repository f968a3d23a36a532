package org.signonce.watchtower;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.Vote;
import org.signonce.protocol.VoterScanner;
import org.signonce.protocol.api.watchtower.VoteReport;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Counter;

/**
 * Finds operators that voted for two conflicting spends, or for a spend that their statement denies.
 *
 * <p>A trusted source's spend enters the index unverified unless one of its voters seems to have voted for an overlapping
 * spend. Any other spend is verified first, enters with its valid votes only, and is then compared with every match.
 * Entries are never replaced, so a forged vote cannot mask a real one, whichever arrives first.
 *
 * <p>A spend is compared with every overlapping entry of its voters, and the holder of a key can sign any number of
 * overlapping spends. Untrusted callers therefore contribute only votes of registered, unconvicted operators.
 */
final class OverlapDetector {
    /** Beyond this many matches with itself, a repeated spend is verified and then stored only for new voters. */
    private static final int MAX_UNVERIFIED_REPEATS = 2 * Spend.MAX_INPUTS;

    /** Beyond this, a spend yields evidence only against further operators. */
    private static final int MAX_EVIDENCE_PER_SPEND = 256;

    private final Environment environment;
    private final NetworkId networkId;
    private final OperatorTable operators;
    private final VoteIndex index;
    private final Consumer<Evidence> evidenceListener;
    private final SettledSpendComparer settledSpends;
    private final BiConsumer<ReportSource, VoteLog.Entry> indexListener;
    private final Counter reportedSpends;
    private final Counter verifiedSpends;
    private final Counter verifiedStatements;

    private record ScannedBundle(List<SignedSpend> spends, long[] voterMasks) {}

    /** @param voterMasks the mask of each vote of {@code certificate} */
    private record Comparison(Certificate certificate, long[] voterMasks, List<VoteIndex.Match> matches) {}

    OverlapDetector(
            Environment environment,
            NetworkDirectory directory,
            OperatorTable operators,
            VoteIndex index,
            Consumer<Evidence> evidenceListener,
            BiConsumer<ReportSource, VoteLog.Entry> indexListener) {
        this.environment = environment;
        this.networkId = directory.parameters().networkId();
        this.operators = operators;
        this.index = index;
        this.evidenceListener = evidenceListener;
        this.settledSpends = new SettledSpendComparer(environment, directory, this::verifyVotes, evidenceListener);
        this.indexListener = indexListener;
        this.reportedSpends =
                environment.getMetrics().getCounter("signonce_watchtower_spends_total", "Spends in vote reports.");
        this.verifiedSpends = environment
                .getMetrics()
                .getCounter("signonce_watchtower_verified_spends_total", "Spends whose votes had to be verified.");
        this.verifiedStatements = environment
                .getMetrics()
                .getCounter("signonce_watchtower_verified_statements_total", "Statements that had to be verified.");
    }

    /** Throws {@link DecodeException}, and changes nothing, if the report is malformed. */
    void addTrusted(ReportSource source, VoteReport report) {
        ScannedBundle scanned = scanBundle(report.encodedBundle());
        VoteIndex.Bundle bundle = new VoteIndex.Bundle(report.encodedBundle(), false, source);

        BitSet suspects = new BitSet();
        BitSet indexed = new BitSet();
        for (int spendIndex = 0; spendIndex < scanned.spends().size(); spendIndex++) {
            Spend spend = scanned.spends().get(spendIndex).spend();
            long voterMask = scanned.voterMasks()[spendIndex];
            if (voterMask == 0) {
                continue;
            }
            if (!report.conflictRefused()) {
                settledSpends.addSpend(source, spend, report.encodedBundle(), spendIndex);
            }
            if (report.conflictRefused() || needsVerification(matchSpend(bundle, spendIndex, spend, voterMask))) {
                suspects.set(spendIndex);
                bundle.uncertified().clear(spendIndex);
            } else {
                index.add(bundle, spendIndex, spend, voterMask);
                indexed.set(spendIndex);
            }
        }
        logBundle(bundle, indexed);
        reportedSpends.add(scanned.spends().size());
        if (!suspects.isEmpty()) {
            verifiedSpends.add(suspects.cardinality());
            source.verifyingBytes += report.encodedBundle().length;
            verifyVotes(
                    report.encodedBundle(),
                    suspects,
                    certificates -> addVerified(
                            source,
                            report.conflictRefused(),
                            certificates,
                            () -> source.verifyingBytes -= report.encodedBundle().length));
        }
    }

    private void verifyVotes(byte[] encodedBundle, BitSet spendIndexes, Consumer<List<Certificate>> callback) {
        environment.offload(() -> keepValidVotes(selectCertificates(encodedBundle, spendIndexes), _ -> true), callback);
    }

    /** Runs {@code onFinished} once the valid votes are indexed and their evidence is published. */
    void addUntrusted(
            ReportSource source, boolean conflictRefused, List<Certificate> certificates, Runnable onFinished) {
        reportedSpends.add(certificates.size());
        verifiedSpends.add(certificates.size());
        Predicate<PublicKey> isAdmitted = operators.getUnconvicted()::contains;
        environment.offload(() -> keepValidVotes(certificates, isAdmitted), verified -> {
            byte[] encodedBundle = addVerified(source, conflictRefused, verified, onFinished);
            for (int spendIndex = 0; spendIndex < verified.size() && !conflictRefused; spendIndex++) {
                settledSpends.addSpend(source, verified.get(spendIndex).spend(), encodedBundle, spendIndex);
            }
        });
    }

    /** Indexes the entries of the valid {@code statements} like votes, and compares them with their operators' votes. */
    void addStatements(ReportSource source, List<Statement> reported) {
        // Each attempt at a release reports the same statements, and a repetition would add nothing to the index.
        List<Statement> statements = reported.stream()
                .filter(statement ->
                        !statement.entries().stream().allMatch(entry -> index.containsStatementEntry(statement, entry)))
                .toList();
        if (statements.isEmpty()) {
            return;
        }
        verifiedStatements.add(statements.size());
        long sizeBytes = statements.stream()
                .mapToLong(statement -> statement.encode().length)
                .sum();
        Set<PublicKey> admitted = operators.getUnconvicted();
        source.verifyingBytes += sizeBytes;
        environment.offload(
                () -> Statement.selectValid(statements.stream()
                        .filter(statement -> admitted.contains(statement.operator()))
                        .toList()),
                verified -> {
                    Map<Statement, List<VoteIndex.Match>> votesByStatement = new LinkedHashMap<>();
                    verified.forEach(statement ->
                            votesByStatement.computeIfAbsent(statement, _ -> indexStatement(source, statement)));
                    environment.offload(() -> extractDeniedVotes(votesByStatement), evidence -> {
                        evidence.forEach(evidenceListener);
                        source.verifyingBytes -= sizeBytes;
                    });
                });
    }

    /** Indexes what an earlier process has logged. That process has compared it with the earlier entries. */
    void restoreEntry(ReportSource source, VoteLog.Entry logged) {
        if (logged.tick() != index.getTick()) {
            index.setTick(logged.tick());
        }
        var bundle = new VoteIndex.Bundle(logged.encoded(), logged.isVerified(), source, logged.isStatement());
        // The share may be smaller than that of the earlier process.
        if (!source.hasCapacity()) {
            return;
        }
        if (logged.isStatement()) {
            Statement statement = Statement.CODEC.decode(networkId, logged.encoded());
            long operatorMask = operators.getMask(statement.operator());
            logged.indexes().stream()
                    .forEach(entryIndex -> index.addStatementEntry(bundle, statement, entryIndex, operatorMask));
        } else {
            ScannedBundle scanned = scanBundle(logged.encoded());
            logged.indexes().stream().forEach(spendIndex -> {
                Spend spend = scanned.spends().get(spendIndex).spend();
                matchSpend(bundle, spendIndex, spend, scanned.voterMasks()[spendIndex]);
                index.add(bundle, spendIndex, spend, scanned.voterMasks()[spendIndex]);
            });
        }
    }

    /** Indexes the valid votes for the uncertified spends of {@code evicted} again, as those of {@code target}. */
    void retainUncertified(VoteIndex.Bundle evicted, ReportSource target, Runnable onFinished) {
        Predicate<PublicKey> isAdmitted = operators.getUnconvicted()::contains;
        environment.offload(
                () -> keepValidVotes(selectCertificates(evicted.encoded(), evicted.uncertified()), isAdmitted),
                certificates -> addVerified(target, /* conflictRefused= */ false, certificates, onFinished));
    }

    /**
     * Returns the entries that overlap {@code spend} and share a voter with it, and updates {@link VoteIndex.Bundle#uncertified}. A
     * certificate is unverified, so it counts only for the bundles of its own source.
     */
    private List<VoteIndex.Match> matchSpend(VoteIndex.Bundle bundle, int spendIndex, Spend spend, long voterMask) {
        List<VoteIndex.Match> matches = index.findMatches(spend, -1);
        boolean isQuorum = operators.isQuorum(spend.committeeId(), voterMask);
        boolean isCertified = isQuorum;
        for (VoteIndex.Match match : matches) {
            if (match.sameSpend() && match.bundle().source().equals(bundle.source())) {
                isCertified |= !match.bundle().uncertified().get(match.spendIndex());
                if (isQuorum) {
                    match.bundle().uncertified().clear(match.spendIndex());
                }
            }
        }
        bundle.uncertified().set(spendIndex, !isCertified);
        matches.removeIf(match -> (match.voterMask() & voterMask) == 0);
        return matches;
    }

    private void logBundle(VoteIndex.Bundle bundle, BitSet indexed) {
        if (!indexed.isEmpty()) {
            indexListener.accept(
                    bundle.source(),
                    new VoteLog.Entry(
                            index.getTick(), bundle.verified(), bundle.isStatement(), indexed, bundle.encoded()));
        }
    }

    private ScannedBundle scanBundle(byte[] encodedBundle) {
        return new ByteReader(networkId, encodedBundle).readFully(reader -> {
            List<SignedSpend> spends = CertificateBundle.readSpends(reader);
            return new ScannedBundle(
                    spends,
                    VoterScanner.scanVoters(
                            reader, CertificateBundle.isCompact(encodedBundle), spends.size(), operators::getMask));
        });
    }

    /** Adds the entries that the index lacks, and returns the votes that they may deny. */
    private List<VoteIndex.Match> indexStatement(ReportSource source, Statement statement) {
        var bundle = new VoteIndex.Bundle(statement.encode(), /* verified= */ true, source, /* isStatement= */ true);
        long operatorMask = operators.getMask(statement.operator());
        List<VoteIndex.Match> votes = new ArrayList<>();
        BitSet indexed = new BitSet();
        for (int entryIndex = 0; entryIndex < statement.entries().size(); entryIndex++) {
            Statement.Entry entry = statement.entries().get(entryIndex);
            if (!index.containsStatementEntry(statement, entry)) {
                index.addStatementEntry(bundle, statement, entryIndex, operatorMask);
                indexed.set(entryIndex);
                votes.addAll(index.findDeniedVotes(statement, entry, operatorMask));
            }
        }
        logBundle(bundle, indexed);
        return votes;
    }

    /** Returns at most one piece of evidence for each statement. */
    private List<Evidence> extractDeniedVotes(Map<Statement, List<VoteIndex.Match>> votesByStatement) {
        IdentityHashMap<byte[], List<Certificate>> decodedBundles = new IdentityHashMap<>();
        List<Evidence> evidence = new ArrayList<>();
        votesByStatement.forEach((statement, votes) -> votes.stream()
                .flatMap(match -> findCertificate(match, decodedBundles).stream())
                .flatMap(certificate -> Evidence.extract(certificate, List.of(statement)).stream())
                .findFirst()
                .ifPresent(evidence::add));
        return evidence;
    }

    private Optional<Certificate> findCertificate(
            VoteIndex.Match match, IdentityHashMap<byte[], List<Certificate>> decodedBundles) {
        List<Certificate> stored = decodedBundles.computeIfAbsent(match.bundle().encoded(), this::decodeCertificates);
        return match.spendIndex() < stored.size() ? Optional.of(stored.get(match.spendIndex())) : Optional.empty();
    }

    private static boolean needsVerification(List<VoteIndex.Match> matches) {
        return !matches.isEmpty()
                && (matches.size() > MAX_UNVERIFIED_REPEATS || !matches.stream().allMatch(VoteIndex.Match::sameSpend));
    }

    private List<Certificate> selectCertificates(byte[] encodedBundle, BitSet spendIndexes) {
        List<Certificate> certificates = decodeCertificates(encodedBundle);
        return spendIndexes.stream()
                .filter(spendIndex -> spendIndex < certificates.size())
                .mapToObj(certificates::get)
                .toList();
    }

    private static List<Certificate> keepValidVotes(List<Certificate> certificates, Predicate<PublicKey> isAdmitted) {
        SignedRoot.verifyAll(certificates.stream()
                .flatMap(certificate -> certificate.votes().stream())
                .map(Vote::root)
                .filter(root -> isAdmitted.test(root.operator()))
                .distinct()
                .toList());
        return certificates.stream()
                .map(certificate ->
                        new Certificate(certificate.signedSpend(), selectVotes(certificate.votes(), isAdmitted)))
                .filter(certificate -> !certificate.votes().isEmpty())
                .toList();
    }

    /** Returns the first valid vote of each admitted operator. */
    private static List<Vote> selectVotes(List<Vote> votes, Predicate<PublicKey> isAdmitted) {
        Map<PublicKey, Vote> votesByOperator = new LinkedHashMap<>();
        for (Vote vote : votes) {
            if (isAdmitted.test(vote.operator()) && !votesByOperator.containsKey(vote.operator()) && vote.verify()) {
                votesByOperator.put(vote.operator(), vote);
            }
        }
        return List.copyOf(votesByOperator.values());
    }

    /** Returns the encoded bundle. Querying and adding in one step ensures that of two conflicting spends the later one finds the earlier. */
    private byte[] addVerified(
            ReportSource source, boolean conflictRefused, List<Certificate> certificates, Runnable onFinished) {
        VoteIndex.Bundle bundle =
                new VoteIndex.Bundle(new CertificateBundle(certificates).encode(/* isCompact= */ true), true, source);
        List<Comparison> comparisons = new ArrayList<>();
        BitSet indexed = new BitSet();
        for (int spendIndex = 0; spendIndex < certificates.size(); spendIndex++) {
            Certificate certificate = certificates.get(spendIndex);
            long voterMask = operators.getMask(certificate.votes());
            List<VoteIndex.Match> matches = matchSpend(bundle, spendIndex, certificate.spend(), voterMask);
            if (!isSurplusRepeat(matches, voterMask)) {
                index.add(bundle, spendIndex, certificate.spend(), voterMask);
                indexed.set(spendIndex);
            }
            matches.removeIf(VoteIndex.Match::sameSpend);
            if (!matches.isEmpty()) {
                comparisons.add(new Comparison(
                        certificate,
                        certificate.votes().stream()
                                .mapToLong(vote -> operators.getMask(vote.operator()))
                                .toArray(),
                        matches));
            }
            if (conflictRefused) {
                settledSpends.addConflict(source, certificate);
            }
        }
        logBundle(bundle, indexed);
        environment.offload(() -> extractEvidence(comparisons), evidence -> {
            evidence.forEach(evidenceListener);
            onFinished.run();
        });
        return bundle.encoded();
    }

    /** Returns whether the index holds this spend many times, and has a verified vote of each of these voters. */
    private static boolean isSurplusRepeat(List<VoteIndex.Match> matches, long voterMask) {
        long verifiedMask = 0;
        int repeatCount = 0;
        for (VoteIndex.Match match : matches) {
            if (match.sameSpend()
                    && match.bundle().verified()
                    && !match.bundle().isStatement()
                    && match.voterMask() != -1) {
                verifiedMask |= match.voterMask();
                repeatCount++;
            }
        }
        return repeatCount >= MAX_UNVERIFIED_REPEATS && (voterMask & ~verifiedMask) == 0;
    }

    private List<Evidence> extractEvidence(List<Comparison> comparisons) {
        IdentityHashMap<byte[], List<Certificate>> decodedBundles = new IdentityHashMap<>();
        return comparisons.stream()
                .flatMap(comparison -> extractEvidence(comparison, decodedBundles).stream())
                .toList();
    }

    /** Neither the repetitions of one spend nor the many spends of one operator hide another equivocation. */
    private List<Evidence> extractEvidence(
            Comparison comparison, IdentityHashMap<byte[], List<Certificate>> decodedBundles) {
        Certificate certificate = comparison.certificate();
        List<Evidence> evidence = new ArrayList<>();
        Map<PublicKey, Set<Hash>> namedIdsByOperator = new HashMap<>();
        for (VoteIndex.Match match : comparison.matches()) {
            boolean isFull = evidence.size() >= MAX_EVIDENCE_PER_SPEND;
            List<Vote> votes = IntStream.range(0, certificate.votes().size())
                    .filter(voteIndex -> (comparison.voterMasks()[voteIndex] & match.voterMask()) != 0)
                    .mapToObj(certificate.votes()::get)
                    .filter(vote -> !isFull || !namedIdsByOperator.containsKey(vote.operator()))
                    .toList();
            if (votes.isEmpty()) {
                continue;
            }
            List<Evidence> found = match.bundle().isStatement()
                    ? Evidence.extract(
                            new Certificate(certificate.signedSpend(), votes),
                            List.of(Statement.CODEC.decode(
                                    networkId, match.bundle().encoded())))
                    : findCertificate(match, decodedBundles)
                            .map(stored -> Evidence.extract(
                                    stored,
                                    new Certificate(
                                            certificate.signedSpend(),
                                            votes.stream()
                                                    .filter(vote -> !namedIdsByOperator
                                                            .getOrDefault(vote.operator(), Set.of())
                                                            .contains(stored.id()))
                                                    .toList())))
                            .orElse(List.of());
            for (Evidence piece : found) {
                evidence.add(piece);
                Collections.addAll(
                        namedIdsByOperator.computeIfAbsent(piece.operator(), _ -> new HashSet<>()),
                        piece.firstSpend().id(),
                        piece.getSecondId());
            }
        }
        return evidence;
    }

    /** A bundle that passed the scan but does not decode holds no usable vote. */
    private List<Certificate> decodeCertificates(byte[] encodedBundle) {
        try {
            return CertificateBundle.CODEC.decode(networkId, encodedBundle).certificates();
        } catch (DecodeException _) {
            return List.of();
        }
    }
}
