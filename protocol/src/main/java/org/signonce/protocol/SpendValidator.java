package org.signonce.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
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

    public SpendValidator(NetworkParameters parameters) {
        this.parameters = parameters;
    }

    /** Checks the locks, lock proofs and owner's signature of each payment. */
    public @Nullable RefusalCode[] validatePayments(List<Payment> payments) {
        @Nullable RefusalCode[] refusals = new RefusalCode[payments.size()];
        for (int index = 0; index < refusals.length; index++) {
            refusals[index] = Validation.toRefusalCode(checkLocks(payments.get(index)));
        }
        checkOwnerSignatures(payments.stream().map(Payment::signedSpend).toList(), refusals);
        return refusals;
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
        @Nullable RefusalCode[] refusals = new RefusalCode[certificates.size()];
        SignatureBatch batch = new SignatureBatch();
        Map<SignedRoot, Integer> rootIndexes = new LinkedHashMap<>();
        for (Certificate certificate : certificates) {
            addOwnerSignature(batch, certificate.signedSpend());
        }
        for (Certificate certificate : certificates) {
            for (Vote vote : certificate.votes()) {
                if (vote.root().isVerificationPending()) {
                    rootIndexes.computeIfAbsent(vote.root(), root -> root.addTo(batch));
                }
            }
        }
        boolean[] valid = batch.verify();
        rootIndexes.forEach((root, batchIndex) -> root.setValid(valid[batchIndex]));
        for (int index = 0; index < refusals.length; index++) {
            Certificate certificate = certificates.get(index);
            Committee committee = committees.apply(certificate.spend().committeeId());
            if (!valid[index]) {
                refusals[index] = RefusalCode.INVALID_SIGNATURE;
            } else if (committee == null) {
                refusals[index] = RefusalCode.UNKNOWN_COMMITTEE;
            } else if (countVotes(certificate, committee) < committee.threshold()) {
                refusals[index] = RefusalCode.INSUFFICIENT_VOTES;
            }
        }
        return refusals;
    }

    /** Returns the number of distinct members of {@code committee} with a valid vote in {@code certificate}. */
    public static int countVotes(Certificate certificate, Committee committee) {
        return certificate.findVoters(committee).size();
    }

    /** Verifies the owner's signature of each spend whose entry in {@code refusals} is null, and records failures. */
    public static void checkOwnerSignatures(List<SignedSpend> spends, @Nullable RefusalCode[] refusals) {
        SignatureBatch batch = new SignatureBatch();
        List<SignedSpend> batched = new ArrayList<>(refusals.length);
        for (int index = 0; index < refusals.length; index++) {
            if (refusals[index] == null) {
                addOwnerSignature(batch, spends.get(index));
                batched.add(spends.get(index));
            }
        }
        boolean[] valid = batch.verify((hint, index) -> batched.get(index).setHint(hint));
        int batchIndex = 0;
        for (int index = 0; index < refusals.length; index++) {
            if (refusals[index] == null && !valid[batchIndex++]) {
                refusals[index] = RefusalCode.INVALID_SIGNATURE;
            }
        }
    }

    private static void addOwnerSignature(SignatureBatch batch, SignedSpend signedSpend) {
        batch.add(signedSpend.spend().owner(), signedSpend.id(), signedSpend.signature(), signedSpend.getHint());
    }

    /** Checks every input of {@code payment} against its lock and proof, but not the owner's signature. */
    public Validation checkLocks(Payment payment) {
        Spend spend = payment.spend();
        for (int index = 0; index < spend.inputs().size(); index++) {
            Input input = spend.inputs().get(index);
            ProvenLock provenLock = payment.locks().get(index);
            if (checkLock(spend, input, provenLock.lock()) instanceof Validation.Refused refused) {
                return refused;
            }
            if (!verifyLockProof(input.lockId(), provenLock.proof())) {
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
