package org.signonce.client.receiver;

import org.signonce.protocol.Committee;
import org.signonce.protocol.RefusalCode;

/**
 * Decides a request from the answers that it has so far.
 *
 * @param excludedMask the members whose votes do not count
 */
record QuorumRule(Committee committee, int excludedMask, CollectionPurpose purpose) {
    int getRequiredVotes(CertificateRequest request) {
        int eligibleCount = committee.size() - Integer.bitCount(excludedMask);
        return Math.max(
                committee.threshold(), Math.min(committee.threshold() + request.getExtraVotes(), eligibleCount));
    }

    /** Certifies or refuses an undecided request if its answers allow it, and returns whether they did. */
    boolean tryDecide(CertificateRequest request) {
        int requiredVotes = getRequiredVotes(request);
        if (Integer.bitCount(request.votedMask & ~excludedMask) >= requiredVotes) {
            request.certify();
        } else if (countOthers(request.finalRefusalMask | excludedMask) < requiredVotes) {
            request.refuse(request.hasConflict ? RefusalCode.CONFLICT : getFinalRefusal(request));
        } else if (countOthers(request.failedMask | excludedMask) < requiredVotes && !awaitsAnswers(request)) {
            request.refuse(RefusalCode.QUORUM_UNAVAILABLE);
        }
        return request.isDecided();
    }

    private boolean awaitsAnswers(CertificateRequest request) {
        return purpose == CollectionPurpose.COMPLETION && countOthers(request.failedMask | request.votedMask) > 0;
    }

    private int countOthers(int memberMask) {
        return committee.size() - Integer.bitCount(memberMask);
    }

    /** Convictions alone can rule a quorum out, without any refusal. */
    private static RefusalCode getFinalRefusal(CertificateRequest request) {
        return request.firstFinalRefusal == null ? RefusalCode.INSUFFICIENT_VOTES : request.firstFinalRefusal;
    }
}
