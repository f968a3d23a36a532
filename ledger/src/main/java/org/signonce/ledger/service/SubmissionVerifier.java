package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.state.command.Command;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.ReversalBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SignatureBatch;

/** Decodes a submission and checks everything that needs no state. Thread-safe. */
final class SubmissionVerifier {
    /**
     * @param refusals for each item, why it failed verification, or null if {@code command} holds it
     * @param certificates those that {@code command} holds
     */
    record Verified(@Nullable Command command, @Nullable Outcome[] refusals, List<Certificate> certificates) {
        Verified(@Nullable Command command, @Nullable Outcome[] refusals) {
            this(command, refusals, List.of());
        }
    }

    record Bundle(byte[] encoded, List<Certificate> certificates) {}

    private final LedgerRouting routing;
    private final int partition;
    private final NetworkId networkId;
    private final SpendValidator validator;
    private final VerifiedSpendCache verifiedSpends;

    SubmissionVerifier(LedgerRouting routing, int partition) {
        this.routing = routing;
        this.partition = partition;
        networkId = routing.directory().parameters().networkId();
        verifiedSpends = new VerifiedSpendCache(networkId);
        validator = new SpendValidator(routing.directory().parameters());
    }

    /** Verifies the signatures of all {@code bundles} in one batch, and returns one result per bundle. */
    List<Verified> verifyBundles(List<Bundle> bundles, Map<Integer, Committee> committeesById) {
        List<Certificate> certificates = bundles.stream()
                .flatMap(bundle -> bundle.certificates().stream())
                .toList();
        @Nullable
        RefusalCode[] codes =
                validator.validateCertificates(certificates, committeesById::get, verifiedSpends::containsSpend);
        List<Verified> results = new ArrayList<>();
        int start = 0;
        for (Bundle bundle : bundles) {
            int end = start + bundle.certificates().size();
            results.add(createSettlement(bundle, Arrays.copyOfRange(codes, start, end), committeesById));
            start = end;
        }
        return results;
    }

    Bundle decodeBundle(byte[] submission) {
        return new Bundle(
                submission,
                CertificateBundle.CODEC.decode(networkId, submission).certificates());
    }

    private Verified createSettlement(
            Bundle bundle, @Nullable RefusalCode[] codes, Map<Integer, Committee> committeesById) {
        List<Certificate> certificates = bundle.certificates();
        @Nullable Outcome[] refusals = new Outcome[codes.length];
        List<Certificate> accepted = new ArrayList<>(codes.length);
        List<MemberSet> voters = new ArrayList<>(codes.length);
        boolean hasSurplusVotes = false;
        // Compression pays only for the repeated trees of the widest committees.
        boolean isCompressed = false;
        for (int index = 0; index < codes.length; index++) {
            Certificate certificate = certificates.get(index);
            RefusalCode code = codes[index];
            if (routing.getSpendPartition(certificate.spend()) != partition) {
                refusals[index] = Outcome.WRONG_PARTITION;
            } else if (code != null) {
                refusals[index] = Outcome.fromRefusal(code);
            } else {
                Committee committee = Objects.requireNonNull(
                        committeesById.get(certificate.spend().committeeId()));
                voters.add(certificate.findVoters(committee));
                boolean isPadded = certificate.votes().size() > voters.getLast().size();
                accepted.add(isPadded ? certificate.retainValidVotes(committee) : certificate);
                hasSurplusVotes |= isPadded;
                isCompressed |= !committee.fitsNarrowFormat();
            }
        }
        byte[] encoded = hasSurplusVotes || accepted.size() < certificates.size()
                ? new CertificateBundle(accepted).encode(CertificateBundle.isCompact(bundle.encoded()))
                : bundle.encoded();
        List<SignedSpend> spends =
                accepted.stream().map(Certificate::signedSpend).toList();
        return new Verified(
                Command.SettleCertificates.create(encoded, isCompressed, spends, voters.toArray(MemberSet[]::new)),
                refusals,
                accepted);
    }

    /** @param isVersion2Scheduled if false, the log must stay readable by the first release */
    Verified verifyOperations(byte[] submission, boolean isVersion2Scheduled) {
        List<SignedOperation> operations = SignedOperation.LIST_CODEC.decode(networkId, submission);
        boolean[] valid = verifySignatures(operations);
        @Nullable Outcome[] refusals = new Outcome[operations.size()];
        List<SignedOperation> accepted = new ArrayList<>();
        for (int index = 0; index < refusals.length; index++) {
            if (routing.getOperationPartition(operations.get(index)) != partition) {
                refusals[index] = Outcome.WRONG_PARTITION;
            } else if (!valid[index]) {
                refusals[index] = Outcome.INVALID_SIGNATURE;
            } else if (operations.get(index).operation() instanceof Operation.RegisterTransfer registration
                    && !isAuthorized(operations.get(index).signer(), registration)) {
                refusals[index] = Outcome.UNAUTHORIZED;
            } else if (operations.get(index).operation() instanceof Operation.SetRecoveryKey order
                    && order.signerLock() != null
                    && !isLockOf(operations.get(index).signer(), order.signerLock())) {
                refusals[index] = Outcome.UNKNOWN_LOCK;
            } else if (!isVersion2Scheduled
                    && requiresVersion2(operations.get(index).operation())) {
                refusals[index] = Outcome.INVALID_TERMS;
            } else if (operations.get(index).operation() instanceof Operation.RegisterOperator(var operator)
                    && routing.directory().isNameTaken(operator)) {
                // The network file can gain organizations, so this refusal must precede the log for a replay to be
                // deterministic.
                refusals[index] = Outcome.ALREADY_REGISTERED;
            } else {
                accepted.add(operations.get(index));
            }
        }
        return new Verified(new Command.RunOperations(accepted), refusals);
    }

    /** Returns for each operation whether its signer has signed it, and the owner its reversed spend. */
    private boolean[] verifySignatures(List<SignedOperation> operations) {
        boolean isSignedBatch = ReversalBatch.verifySignature(networkId, operations);
        SignatureBatch signatures = new SignatureBatch();
        for (SignedOperation signed : operations) {
            if (!isSignedBatch) {
                signatures.add(signed.signer(), signed.id(), signed.signature());
            }
            if (signed.operation() instanceof Operation.ReverseSigned(SignedSpend spend)) {
                signatures.add(spend.spend().owner(), spend.id(), spend.signature());
            }
        }
        boolean[] results = signatures.verify();
        boolean[] valid = new boolean[operations.size()];
        int resultIndex = 0;
        for (int index = 0; index < valid.length; index++) {
            valid[index] = isSignedBatch || results[resultIndex++];
            if (operations.get(index).operation() instanceof Operation.ReverseSigned(SignedSpend spend)) {
                valid[index] &= results[resultIndex++];
                if (valid[index]) {
                    verifiedSpends.addSpend(spend);
                }
            }
        }
        return valid;
    }

    /** The lock may be in another partition, so its proof stands for it. */
    private boolean isAuthorized(PublicKey signer, Operation.RegisterTransfer registration) {
        return signer.equals(registration.spend().owner()) && isLockOf(signer, registration.lock());
    }

    private boolean isLockOf(PublicKey signer, ProvenLock proven) {
        return signer.equals(proven.lock().owner())
                && validator.verifyLockProof(proven.lock().computeId(networkId), proven.proof());
    }

    Verified verifyReleases(byte[] submission, Map<Integer, Committee> committeesById) {
        List<CoinRelease> releases = CoinRelease.LIST_CODEC.decode(networkId, submission);
        @Nullable Outcome[] refusals = new Outcome[releases.size()];
        List<CoinRelease> accepted = new ArrayList<>();
        for (int index = 0; index < refusals.length; index++) {
            CoinRelease release = releases.get(index);
            Committee committee = committeesById.get(release.committeeId());
            if (routing.getLockPartition(release.committeeId(), release.owner()) != partition) {
                refusals[index] = Outcome.WRONG_PARTITION;
            } else if (committee == null) {
                refusals[index] = Outcome.UNKNOWN_COMMITTEE;
            } else {
                List<Statement> statements = selectStatements(release, committee);
                if (statements.size() < committee.threshold()) {
                    refusals[index] = Outcome.INSUFFICIENT_VOTES;
                } else {
                    accepted.add(new CoinRelease(committee.id(), release.owner(), statements));
                }
            }
        }
        return new Verified(new Command.ReleaseCoins(accepted), refusals);
    }

    /** Returns the first statement of each member of {@code committee}, if it is valid. */
    private static List<Statement> selectStatements(CoinRelease release, Committee committee) {
        Set<PublicKey> remainingMembers = new HashSet<>(committee.operators());
        List<Statement> selected = new ArrayList<>();
        for (Statement statement : release.statements()) {
            if (remainingMembers.remove(statement.operator())) {
                selected.add(statement);
            }
        }
        return Statement.selectValid(selected);
    }

    Verified verifyEvidence(byte[] submission) {
        Evidence evidence = Evidence.CODEC.decode(networkId, submission);
        return evidence.verify()
                ? new Verified(new Command.RecordEvidence(evidence), new Outcome[1])
                : new Verified(null, new Outcome[] {Outcome.INVALID_EVIDENCE});
    }

    private static boolean requiresVersion2(Operation operation) {
        return switch (operation) {
            case Operation.SetMinQuorumOverlap _, Operation.SetMinBond _, Operation.RevokeReversalKey _ -> true;
            // The operations of an acquirer wait for version 3 instead.
            case Operation.Issue _,
                    Operation.BankOperation _,
                    Operation.SetLockLimit _,
                    Operation.Transfer _,
                    Operation.FundLocks _,
                    Operation.FundRequest _,
                    Operation.Reclaim _,
                    Operation.CollectReturns _,
                    Operation.MoveReturns _,
                    Operation.Reversal _,
                    Operation.Refund _,
                    Operation.AddNote _,
                    Operation.RegisterTransfer _,
                    Operation.PostBond _,
                    Operation.OwnerOrder _,
                    Operation.ReleaseBond _,
                    Operation.RegisterReversalKey _,
                    Operation.RegisterAcquirer _,
                    Operation.RotateReversalKey _,
                    Operation.RegisterOperator _,
                    Operation.OperatorKeyChange _,
                    Operation.RegisterCommittee _,
                    Operation.RetireCommittee _ -> false;
        };
    }
}
