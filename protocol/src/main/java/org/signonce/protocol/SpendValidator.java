package org.signonce.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerklePath;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SignatureBatch;

/**
 * The validity rules that guarantors, receivers and the ledger share. The rules that depend on state or time (overlap,
 * margins) belong to each role. A batch yields an array with a refusal for each invalid item, and null for the others.
 * Thread-safe; share one instance per process.
 */
public final class SpendValidator {
    /** Exceeds the number of batches in a default lock lifetime, so each header is verified once. */
    private static final int HEADER_CACHE_SIZE = 1 << 17;

    private final NetworkParameters parameters;
    private final AtomicReferenceArray<@Nullable SignedHeader> verifiedHeaders =
            new AtomicReferenceArray<>(HEADER_CACHE_SIZE);

    private final VerifiedProofCache verifiedProofs = new VerifiedProofCache();

    /** A signed proof of payment {@code paymentIndex}, which is signature {@code batchIndex} of a batch. */
    private record PendingProof(
            int paymentIndex, int batchIndex, @Nullable Hash cacheKey) {}

    public SpendValidator(NetworkParameters parameters) {
        this.parameters = parameters;
    }

    /** Checks the locks, lock proofs and owner's signature of each payment, and remembers the valid proofs. */
    public @Nullable RefusalCode[] validatePayments(List<Payment> payments) {
        return validateBatch(payments, _ -> true, verifiedProofs);
    }

    /** The same for a caller that knows which locks it has seen proven. Only a payment that {@code needsProofs} has them checked. */
    public @Nullable RefusalCode[] validatePayments(List<Payment> payments, Predicate<Payment> needsProofs) {
        return validateBatch(payments, needsProofs, null);
    }

    private @Nullable RefusalCode[] validateBatch(
            List<Payment> payments, Predicate<Payment> needsProofs, @Nullable VerifiedProofCache cache) {
        @Nullable RefusalCode[] refusals = new RefusalCode[payments.size()];

        for (int index = 0; index < refusals.length; index++) {
            refusals[index] = Validation.toRefusalCode(checkLocks(payments.get(index), _ -> false));
        }
        SignatureBatch batch = new SignatureBatch();
        List<PendingProof> proofs = new ArrayList<>();
        for (int index = 0; index < refusals.length; index++) {
            if (refusals[index] == null && needsProofs.test(payments.get(index))) {
                addSignedProofs(batch, payments.get(index), index, cache, proofs);
            }
        }
        boolean[] valid = verifyWithOwnerSignatures(
                batch, payments.stream().map(Payment::signedSpend).toList(), refusals);
        // The proofs come last, so the refusal of an unsigned payment does not show whether they were needed.
        for (int index = 0; index < refusals.length; index++) {
            if (refusals[index] == null
                    && needsProofs.test(payments.get(index))
                    && !verifyInclusionProofs(payments.get(index))) {
                refusals[index] = RefusalCode.INVALID_LOCK_PROOF;
            }
        }
        for (PendingProof proof : proofs) {
            if (refusals[proof.paymentIndex()] != null) {
                continue;
            }
            if (!valid[proof.batchIndex()]) {
                refusals[proof.paymentIndex()] = RefusalCode.INVALID_LOCK_PROOF;
            } else if (proof.cacheKey() != null) {
                verifiedProofs.addKey(proof.cacheKey());
            }
        }
        return refusals;
    }

    private boolean verifyInclusionProofs(Payment payment) {
        for (int index = 0; index < payment.locks().size(); index++) {
            if (payment.locks().get(index).proof() instanceof LockProof.BatchInclusion proof
                    && !verifyLockProof(payment.spend().inputs().get(index).lockId(), proof)) {
                return false;
            }
        }
        return true;
    }

    /** Adds the signed proofs of {@code payment} that {@code cache} lacks to {@code batch} and to {@code output}. */
    private void addSignedProofs(
            SignatureBatch batch,
            Payment payment,
            int paymentIndex,
            @Nullable VerifiedProofCache cache,
            List<PendingProof> output) {
        for (int index = 0; index < payment.locks().size(); index++) {
            if (payment.locks().get(index).proof() instanceof LockProof.LedgerSignature proof) {
                Hash lockId = payment.spend().inputs().get(index).lockId();
                Hash cacheKey = null;
                if (cache != null) {
                    cacheKey = VerifiedProofCache.computeKey(parameters.networkId(), lockId, proof);
                    if (cache.containsKey(cacheKey)) {
                        continue;
                    }
                }
                output.add(new PendingProof(
                        paymentIndex,
                        batch.add(parameters.ledgerKey(), computeDigest(lockId, proof), proof.signature()),
                        cacheKey));
            }
        }
    }

    private Hash computeDigest(Hash lockId, LockProof.LedgerSignature proof) {
        return LockProof.LedgerSignature.computeDigest(parameters.networkId(), lockId, proof.lockNumber());
    }

    public Validation validatePayment(Payment payment) {
        RefusalCode refusal = validatePayments(List.of(payment))[0];
        return refusal == null ? Validation.VALID : Validation.ofRefusal(refusal);
    }

    /**
     * Checks the owner's signature and the quorum of each certificate. The caller checks the inputs against its own
     * copy of the locks with {@link #checkInput}.
     *
     * @param committees returns the committee with an ID, or null if there is none
     */
    public @Nullable RefusalCode[] validateCertificates(
            List<Certificate> certificates, IntFunction<@Nullable Committee> committees) {
        return validateCertificates(certificates, committees, _ -> false);
    }

    /** The same for a caller that knows for which spends the owner's signature {@code isVerified} already. */
    public @Nullable RefusalCode[] validateCertificates(
            List<Certificate> certificates,
            IntFunction<@Nullable Committee> committees,
            Predicate<SignedSpend> isVerified) {
        @Nullable RefusalCode[] refusals = new RefusalCode[certificates.size()];
        SignatureBatch batch = new SignatureBatch();
        Map<SignedRoot, Integer> rootIndexes = new LinkedHashMap<>();
        BitSet verifiedIndexes = new BitSet();
        for (int index = 0; index < refusals.length; index++) {
            SignedSpend spend = certificates.get(index).signedSpend();
            if (isVerified.test(spend)) {
                verifiedIndexes.set(index);
            } else {
                addOwnerSignature(batch, spend);
            }
        }
        IdentityHashMap<SignedTree, Committee> lastCommitteeByTree = new IdentityHashMap<>();
        for (Certificate certificate : certificates) {
            Committee committee = committees.apply(certificate.spend().committeeId());
            if (committee == null) {
                continue;
            }
            if (certificate.votes() instanceof VoteList shared) {
                shared.forEachLeaf((tree, _) -> {
                    Committee last = lastCommitteeByTree.put(tree, committee);
                    if (last == null || last.id() != committee.id()) {
                        tree.roots().forEach(root -> addRootSignature(batch, root, committee, rootIndexes));
                    }
                });
            } else {
                certificate.votes().forEach(vote -> addRootSignature(batch, vote.root(), committee, rootIndexes));
            }
        }
        boolean[] valid = batch.verify();
        rootIndexes.forEach((root, batchIndex) -> root.setValid(valid[batchIndex]));
        int ownerIndex = 0;
        for (int index = 0; index < refusals.length; index++) {
            Certificate certificate = certificates.get(index);
            Committee committee = committees.apply(certificate.spend().committeeId());
            if (!verifiedIndexes.get(index) && !valid[ownerIndex++]) {
                refusals[index] = RefusalCode.INVALID_SIGNATURE;
            } else if (committee == null) {
                refusals[index] = RefusalCode.UNKNOWN_COMMITTEE;
            } else if (countVotes(certificate, committee) < committee.threshold()) {
                refusals[index] = RefusalCode.INSUFFICIENT_VOTES;
            }
        }
        return refusals;
    }

    private static void addRootSignature(
            SignatureBatch batch, SignedRoot root, Committee committee, Map<SignedRoot, Integer> rootIndexes) {
        if (root.findMemberIndex(committee) >= 0 && root.isVerificationPending()) {
            rootIndexes.computeIfAbsent(root, _ -> root.addTo(batch));
        }
    }

    /** Returns the number of distinct members of {@code committee} with a valid vote in {@code certificate}. */
    public static int countVotes(Certificate certificate, Committee committee) {
        return certificate.findVoters(committee).size();
    }

    /** Verifies the owner's signature of each spend whose entry in {@code refusals} is null, and records failures. */
    public static void checkOwnerSignatures(List<SignedSpend> spends, @Nullable RefusalCode[] refusals) {
        verifyWithOwnerSignatures(new SignatureBatch(), spends, refusals);
    }

    /** Runs {@link #checkOwnerSignatures} as a part of {@code batch}, and returns all of its results. */
    private static boolean[] verifyWithOwnerSignatures(
            SignatureBatch batch, List<SignedSpend> spends, @Nullable RefusalCode[] refusals) {
        int firstIndex = batch.size();
        List<SignedSpend> batched = new ArrayList<>(refusals.length);
        for (int index = 0; index < refusals.length; index++) {
            if (refusals[index] == null) {
                addOwnerSignature(batch, spends.get(index));
                batched.add(spends.get(index));
            }
        }
        boolean[] valid = batch.verify((hint, index) -> {
            if (index >= firstIndex) {
                batched.get(index - firstIndex).setHint(hint);
            }
        });
        int batchIndex = firstIndex;
        for (int index = 0; index < refusals.length; index++) {
            if (refusals[index] == null && !valid[batchIndex++]) {
                refusals[index] = RefusalCode.INVALID_SIGNATURE;
            }
        }
        return valid;
    }

    private static void addOwnerSignature(SignatureBatch batch, SignedSpend signedSpend) {
        batch.add(signedSpend.spend().owner(), signedSpend.id(), signedSpend.signature(), signedSpend.getHint());
    }

    /** Checks every input of {@code payment} against its lock and proof, but not the owner's signature. */
    public Validation checkLocks(Payment payment) {
        return checkLocks(payment, _ -> true);
    }

    private Validation checkLocks(Payment payment, Predicate<LockProof> isVerifiedHere) {
        Spend spend = payment.spend();
        for (int index = 0; index < spend.inputs().size(); index++) {
            Input input = spend.inputs().get(index);
            ProvenLock provenLock = payment.locks().get(index);
            if (checkLock(spend, input, provenLock.lock()) instanceof Validation.Refused refused) {
                return refused;
            }
            if (isVerifiedHere.test(provenLock.proof()) && !verifyLockProof(input.lockId(), provenLock.proof())) {
                return Validation.ofRefusal(RefusalCode.INVALID_LOCK_PROOF);
            }
        }
        return Validation.VALID;
    }

    /** Checks that {@code lock} is the one that {@code input} names, then applies {@link #checkInput}. */
    public Validation checkLock(Spend spend, Input input, Lock lock) {
        if (!lock.computeId(parameters.networkId()).equals(input.lockId())) {
            return Validation.ofRefusal(RefusalCode.LOCK_MISMATCH);
        }
        return checkInput(spend, input, lock.owner(), lock.committeeId(), lock.amount());
    }

    /** Checks {@code input} of {@code spend} against the fields of the lock that it names. */
    public static Validation checkInput(
            Spend spend, Input input, PublicKey lockOwner, int lockCommitteeId, long lockAmount) {
        if (!lockOwner.equals(spend.owner()) || lockCommitteeId != spend.committeeId()) {
            return Validation.ofRefusal(RefusalCode.LOCK_MISMATCH);
        }
        return Validation.require(input.end() <= lockAmount, RefusalCode.RANGE_OUT_OF_BOUNDS);
    }

    public boolean verifyLockProof(Hash lockId, LockProof proof) {
        return switch (proof) {
            case LockProof.BatchInclusion(MerklePath path, SignedHeader header) ->
                header.status() == SignedHeader.Status.CONFIRMED
                        && path.computeRoot(parameters.networkId(), lockId)
                                .equals(header.header().lockRoot())
                        && verifyHeader(header);
            case LockProof.LedgerSignature signed ->
                parameters.ledgerKey().verify(computeDigest(lockId, signed), signed.signature());
        };
    }

    /** Verifies the ledger's signature of {@code header}, with a cache. */
    public boolean verifyHeader(SignedHeader header) {
        int slot = (int) (header.header().height() & (HEADER_CACHE_SIZE - 1));
        if (header.equals(verifiedHeaders.get(slot))) {
            return true;
        }
        boolean valid = header.verify(parameters);
        if (valid) {
            verifiedHeaders.set(slot, header);
        }
        return valid;
    }
}
