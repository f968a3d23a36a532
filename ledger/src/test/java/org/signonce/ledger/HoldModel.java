package org.signonce.ledger;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Capture;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;

/** The rules of holds, without partitions, tables or history. The batch interval is one second. */
final class HoldModel {
    /** What the rules prescribe for one signed hold. */
    static final class HeldTap {
        final SignedSpend signed;

        /** Null until the certificate has opened the hold. */
        @Nullable
        HoldState state;

        boolean isReversed;
        boolean hasCertificate;

        /** The batch of the capture, or else of the expiry. */
        long height;

        long capturedAmount;
        long refundedAmount;

        @Nullable
        Capture capture;

        HeldTap(SignedSpend signed) {
            this.signed = signed;
        }

        long getReturnedAmount() {
            return hasCertificate && state != HoldState.OPEN ? signed.spend().amount() - capturedAmount : 0;
        }
    }

    private final Map<Spend, HeldTap> tapsBySpend = new LinkedHashMap<>();

    void addTap(SignedSpend signed) {
        tapsBySpend.put(signed.spend(), new HeldTap(signed));
    }

    List<HeldTap> listTaps() {
        return List.copyOf(tapsBySpend.values());
    }

    /** Expires the holds of {@code owner} whose last batch precedes {@code openHeight}. Another partition may be one batch behind. */
    void advanceTo(PublicKey owner, long openHeight) {
        tapsBySpend.values().stream()
                .filter(tap -> tap.signed.spend().owner().equals(owner))
                .filter(tap -> tap.state == HoldState.OPEN && tap.height < openHeight)
                .forEach(tap -> tap.state = HoldState.EXPIRED);
    }

    Outcome settleCertificate(Spend spend, long height) {
        HeldTap tap = tapsBySpend.get(spend);
        if (!tap.hasCertificate && !tap.isReversed) {
            tap.state = HoldState.OPEN;
            tap.height = height + spend.paymentId().getHoldSeconds();
        }
        tap.hasCertificate = true;
        return tap.state == null ? Outcome.RETURNED : Outcome.SETTLED;
    }

    Outcome captureHold(Capture capture, long height) {
        List<HeldTap> taps = capture.taps().stream().map(tapsBySpend::get).toList();
        HeldTap first = taps.getFirst();
        if (first.state == HoldState.CAPTURED) {
            if (!Objects.requireNonNull(first.capture).captureId().equals(capture.captureId())) {
                return Outcome.HOLD_CAPTURED;
            }
            return capture.equals(first.capture) ? Outcome.APPLIED : Outcome.CAPTURE_ID_REUSED;
        }
        if (capture.amount() > 0 && first.state != HoldState.OPEN && (first.hasCertificate || first.isReversed)) {
            return first.state == HoldState.EXPIRED ? Outcome.HOLD_EXPIRED : Outcome.HOLD_CANCELED;
        }
        if (taps.stream().anyMatch(tap -> !tap.hasCertificate && !tap.isReversed)) {
            return Outcome.NOT_SETTLED;
        }
        List<HeldTap> openTaps =
                taps.stream().filter(tap -> tap.state == HoldState.OPEN).toList();
        if (capture.amount()
                > openTaps.stream()
                        .mapToLong(tap -> tap.signed.spend().amount())
                        .sum()) {
            return Outcome.LIMIT_EXCEEDED;
        }
        long remainingAmount = capture.amount();
        for (HeldTap tap : openTaps) {
            tap.capturedAmount = Math.min(remainingAmount, tap.signed.spend().amount());
            remainingAmount -= tap.capturedAmount;
            tap.state = tap.capturedAmount > 0 ? HoldState.CAPTURED : HoldState.CANCELED;
            tap.capture = capture;
            tap.height = height;
        }
        return first.state == HoldState.EXPIRED ? Outcome.ALREADY_EXPIRED : Outcome.APPLIED;
    }

    Outcome reverseTap(Spend spend) {
        HeldTap tap = tapsBySpend.get(spend);
        tap.isReversed = true;
        tap.refundedAmount = tap.capturedAmount;
        if (tap.state == HoldState.OPEN) {
            tap.state = HoldState.CANCELED;
        }
        return tap.state == null ? Outcome.VOIDED : Outcome.REFUND_DUE;
    }

    Outcome refundTap(Spend spend, long amount) {
        HeldTap tap = tapsBySpend.get(spend);
        if (tap.state == null || tap.state == HoldState.OPEN) {
            return Outcome.NOT_SETTLED;
        }
        if (amount > tap.capturedAmount - tap.refundedAmount) {
            return Outcome.LIMIT_EXCEEDED;
        }
        tap.refundedAmount += amount;
        return Outcome.APPLIED;
    }
}
