package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.protocol.Capture;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.NetworkId;

/** Decodes a submission of captures and checks its one signature. Thread-safe. */
record CaptureVerifier(PartitionSetup setup) {
    SubmissionVerifier.Verified verifyCaptures(byte[] submission) {
        NetworkId networkId = setup.routing().directory().parameters().networkId();
        Endorsement endorsement = Endorsement.CODEC.decode(networkId, submission);
        List<Capture> captures = Capture.LIST_CODEC.decode(networkId, endorsement.subject());
        boolean isSigned = endorsement.verify(networkId, Endorsement.CAPTURE_DOMAIN);
        @Nullable Outcome[] refusals = new Outcome[captures.size()];
        List<Capture> accepted = new ArrayList<>(captures.size());
        for (int index = 0; index < refusals.length; index++) {
            if (setup.routing().getSpendPartition(captures.get(index).getHold()) != setup.partition()) {
                refusals[index] = Outcome.WRONG_PARTITION;
            } else if (!isSigned) {
                refusals[index] = Outcome.INVALID_SIGNATURE;
            } else {
                accepted.add(captures.get(index));
            }
        }
        return new SubmissionVerifier.Verified(new Command.CaptureHolds(endorsement.reversalKey(), accepted), refusals);
    }
}
