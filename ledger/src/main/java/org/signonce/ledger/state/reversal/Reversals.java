package org.signonce.ledger.state.reversal;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.account.ReturnBalances;
import org.signonce.ledger.state.acquirer.Acquirers;
import org.signonce.ledger.state.batch.BatchArchive;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.bond.Claims;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.state.data.AccountAuthority;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.hold.HoldRecord;
import org.signonce.ledger.state.hold.Holds;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.spend.SpendAnnotation;
import org.signonce.ledger.state.spend.SpendRecords;
import org.signonce.ledger.state.spend.VoidedSpends;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RefundIds;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Decides reversals and refunds. The owner's partition decides each once, and the payee's partition pays.
 *
 * <p>Inside the reversal window the payment's own reserve funds them, which this partition knows without asking. After
 * it, a reversal becomes a debt, and a refund needs a hold on the payee's available balance.
 */
public final class Reversals {
    private static final Domain REFUND_KEY_DOMAIN = new Domain("ledger/refund-key");
    private static final Domain ATTEMPT_KEY_DOMAIN = new Domain("ledger/refund-attempt-key");

    private final NetworkId networkId;
    private final SpendRecords spends;
    private final Claims claims;
    private final ReturnBalances returns;
    private final Holds holds;
    private final HistoryIndex historyIndex;
    private final Acquirers acquirers;
    private final AccountAuthority authority;
    private final OpenBatch batch;
    private final BatchArchive archive;
    private final Rules rules;
    private final ReleasedTaps releasedTaps;
    private final VoidedSpends voidedSpends;

    public Reversals(NetworkId networkId, PartitionData data, Holds holds) {
        this.holds = holds;
        this.networkId = networkId;
        spends = data.spends();
        claims = data.claims();
        returns = data.returns();
        historyIndex = data.historyIndex();
        acquirers = data.acquirers();
        authority = new AccountAuthority(data);
        batch = data.batch();
        archive = data.archive();
        rules = data.rules();
        releasedTaps = new ReleasedTaps(data);
        voidedSpends = data.voidedSpends();
    }

    public static boolean isToOwnLock(Spend spend) {
        return spend.payee() instanceof Payee.NewLock payee && payee.key().equals(spend.owner());
    }

    public Decision reverse(PublicKey signer, Spend spend) {
        return reverse(signer, spend, null, /* needsListing= */ false);
    }

    /** Like {@link #reverse(PublicKey, Spend)}. The outcome is {@code LIMIT_EXCEEDED} if the spend is voided, but its merchant's list is full. */
    public Decision reverseSigned(PublicKey signer, SignedSpend signed) {
        Spend spend = signed.spend();
        return reverse(
                signer,
                spend,
                signer.equals(acquirers.findKey(spend.payee().key())) ? signed : null,
                !signer.equals(spend.payee().key()));
    }

    /** @param listable the signed {@code spend}, if the {@link VoidedSpends} have to hold it while it has no certificate */
    private Decision reverse(PublicKey signer, Spend spend, @Nullable SignedSpend listable, boolean needsListing) {
        if (batch.isVersion3() && isToOwnLock(spend) && signer.equals(spend.owner())) {
            return voidSpendToOwnLock(spend);
        }
        PublicKey payee = spend.payee().key();
        boolean isCurrentKey = authority.mayActFor(signer, payee);
        long graceEndHeight = isCurrentKey || batch.isVersion3() ? 0 : acquirers.getGraceEndHeight(payee, signer);
        List<LockEntry> inputLocks = new ArrayList<>();
        Outcome refusal = checkRequest(isCurrentKey || graceEndHeight > 0, spend, inputLocks);
        if (refusal != null) {
            Decision first = refusal == Outcome.UNAUTHORIZED && authority.hasHadAuthority(signer, payee)
                    ? findFirstDecision(spend, needsListing)
                    : null;
            return first == null ? batch.decide(refusal) : first;
        }
        SpendAnnotation annotation = spends.getAnnotation(spend, inputLocks.getFirst());
        if (annotation.reversal != null && (listable == null || annotation.reversal.outcome() != Outcome.VOIDED)) {
            return annotation.reversal;
        }
        Decision certificate = spends.findCertificateDecision(spend, inputLocks.getFirst(), annotation);
        if (annotation.reversal != null) {
            return certificate == null
                            && listable != null
                            && !voidedSpends.tryAddSpend(listable, signer, annotation.reversal.height())
                    ? batch.decide(Outcome.LIMIT_EXCEEDED)
                    : annotation.reversal;
        }
        if (!isCurrentKey && !couldHaveAccepted(graceEndHeight, certificate, inputLocks)) {
            return batch.decide(Outcome.UNAUTHORIZED);
        }
        long paidAmount = annotation.getPaidAmount(spend, certificate);
        HoldRecord hold = holds.findRecord(spend);
        if (hold != null && hold.capturedAmount() == 0) {
            if (hold.isOpen()) {
                holds.cancelHold(spend);
            }
            // VOIDED would tell the gateway that the coins still need a certificate.
            return recordReversal(spend, annotation, Outcome.REFUND_DUE, 0);
        } else if (hold != null) {
            certificate = hold.toPaymentDecision();
            paidAmount = hold.capturedAmount();
        }
        if (certificate != null
                && isCurrentKey
                && !authority.mayDebit(signer, payee, getWindowEndHeight(spend, certificate))) {
            return batch.decide(Outcome.UNAUTHORIZED);
        }
        long refundAmount = paidAmount - annotation.orderedRefundAmount;
        if (certificate != null && refundAmount > 0 && canAdvance(spend, certificate, annotation)) {
            annotation.orderedRefundAmount += refundAmount;
            Decision advanced = recordReversal(spend, annotation, Outcome.REFUND_DUE, refundAmount);
            advanceRefund(spend, certificate, refundAmount);
            return advanced;
        }
        if (certificate != null && refundAmount > 0) {
            orderRefund(createRequest(spend, refundAmount), annotation, getWindowEndHeight(spend, certificate));
        }
        if (certificate != null && annotation.isClaimed()) {
            cancelClaim(spend, certificate, annotation);
        }
        if (certificate == null && spend.isMerchantPayment() && batch.isVersion4()) {
            releasedTaps.addVoidedTap(spend);
        }
        // The listing precedes the annotation, which notes in the lock whether the list has the spend.
        boolean isListFull = certificate == null
                && listable != null
                && !voidedSpends.tryAddSpend(listable, signer, batch.getHeight());
        Decision decision =
                recordReversal(spend, annotation, paidAmount > 0 ? Outcome.REFUND_DUE : Outcome.VOIDED, refundAmount);
        return isListFull ? batch.decide(Outcome.LIMIT_EXCEEDED) : decision;
    }

    /** Returns null for a voided spend that may still need its place in the list, which only the current reversal key gets. */
    private @Nullable Decision findFirstDecision(Spend spend, boolean needsListing) {
        List<LockEntry> inputLocks = new ArrayList<>();
        Decision first = spends.resolveInputs(spend, inputLocks) == null
                ? spends.getAnnotation(spend, inputLocks.getFirst()).reversal
                : null;
        return first != null
                        && first.outcome() == Outcome.VOIDED
                        && needsListing
                        && voidedSpends.findEntry(spend.id()) == null
                ? null
                : first;
    }

    /** A certificate may have created the lock, so it makes the spend irreversible. */
    private Decision voidSpendToOwnLock(Spend spend) {
        List<LockEntry> inputLocks = new ArrayList<>();
        Outcome refusal = spends.resolveInputs(spend, inputLocks);
        if (refusal != null) {
            return batch.decide(refusal);
        }
        SpendAnnotation annotation = spends.getAnnotation(spend, inputLocks.getFirst());
        if (annotation.reversal != null) {
            return annotation.reversal;
        }
        return spends.findCertificateDecision(spend, inputLocks.getFirst(), annotation) == null
                ? recordReversal(spend, annotation, Outcome.VOIDED, 0)
                : batch.decide(Outcome.IRREVERSIBLE);
    }

    /** Voids a spend that exceeds one of its locks, and so can never settle. */
    public Decision voidOversizedSpend(Spend spend) {
        SpendAnnotation annotation =
                Objects.requireNonNullElseGet(spends.findAnnotation(spend.id()), SpendAnnotation::new);
        return annotation.reversal != null ? annotation.reversal : recordReversal(spend, annotation, Outcome.VOIDED, 0);
    }

    private Decision recordReversal(Spend spend, SpendAnnotation annotation, Outcome outcome, long refundAmount) {
        Decision decision = batch.decide(outcome);
        annotation.reversal = decision;
        spends.putAnnotation(spend, annotation);
        batch.addEntry(Entries.encodeReversal(decision.outcome(), refundAmount, spend));
        return decision;
    }

    /**
     * The spend and the nonce identify a refund whoever signs it, so a retry under a new reversal key pays nothing.
     *
     * @param holdReleaseHeight the batch at whose end a hold for this refund expires, or 0 if there is none
     */
    public Outcome refund(SignedOperation signed, Operation.Refund refund, long holdReleaseHeight) {
        Spend spend = refund.spend();
        List<LockEntry> inputLocks = new ArrayList<>();
        Outcome refusal =
                checkRequest(authority.mayActFor(signed.signer(), spend.payee().key()), spend, inputLocks);
        if (refusal != null) {
            // No owner has signed the spend, so the answer must not reveal a lock's amount.
            return refusal == Outcome.RANGE_OUT_OF_BOUNDS ? Outcome.NOT_SETTLED : refusal;
        }
        SpendAnnotation annotation = spends.getAnnotation(spend, inputLocks.getFirst());
        Decision certificate = spends.findCertificateDecision(spend, inputLocks.getFirst(), annotation);
        long paidAmount = annotation.getPaidAmount(spend, certificate);
        HoldRecord hold = holds.findRecord(spend);
        if (certificate == null || paidAmount == 0 || (hold != null && hold.isOpen())) {
            return Outcome.NOT_SETTLED;
        } else if (hold != null) {
            certificate = hold.toPaymentDecision();
            paidAmount = hold.capturedAmount();
        }
        List<Hash> refundKeys = listRefundNonces(signed.nonce()).stream()
                .map(nonce -> computeRefundKey(spend, nonce))
                .toList();
        Long earlierAmount = historyIndex.findFirst(HistoryIndex.Kind.REFUND, refundKeys, ByteReader::readVarint);
        if (earlierAmount != null) {
            return earlierAmount == refund.amount() ? Outcome.APPLIED : Outcome.REFUND_ID_REUSED;
        }
        if (!authority.mayDebit(signed.signer(), spend.payee().key(), getWindowEndHeight(spend, certificate))) {
            return Outcome.UNAUTHORIZED;
        }
        List<Hash> attemptKeys = listAttemptKeys(spend, signed.nonce());
        Long attemptedAmount = historyIndex.findFirst(HistoryIndex.Kind.REFUND, attemptKeys, ByteReader::readVarint);
        if (attemptedAmount != null && attemptedAmount != refund.amount()) {
            return Outcome.REFUND_ID_REUSED;
        }
        List<Hash> unusedAttemptKeys = attemptedAmount == null ? attemptKeys : List.of();
        if (refund.amount() > paidAmount - annotation.orderedRefundAmount) {
            storeAmount(unusedAttemptKeys, refund);
            return Outcome.LIMIT_EXCEEDED;
        }
        long releaseHeight = holdReleaseHeight > 0 ? holdReleaseHeight : getWindowEndHeight(spend, certificate);
        if (batch.isVersion2() && releaseHeight < batch.getHeight()) {
            storeAmount(unusedAttemptKeys, refund);
            return Outcome.INSUFFICIENT_FUNDS;
        }
        storeAmount(refundKeys, refund);
        batch.addEntry(Entries.encodeRefund(signed.id(), refund.amount(), spend));
        if (canAdvance(spend, certificate, annotation)) {
            annotation.orderedRefundAmount += refund.amount();
            advanceRefund(spend, certificate, refund.amount());
        } else {
            orderRefund(createRequest(spend, refund.amount()), annotation, releaseHeight);
        }
        spends.putAnnotation(spend, annotation);
        return Outcome.APPLIED;
    }

    /** Every partition receives the notice, and only that of the spend has an annotation. */
    public void applyNotice(Credit.DebtNotice notice) {
        SpendAnnotation annotation = spends.findAnnotation(notice.spendId());
        if (annotation != null) {
            annotation.owedRefundAmount += notice.change();
            if (notice.change() < 0) {
                annotation.addRefundInTransit(-notice.change(), batch.getHeight() - 1, archive.getSealedHeight());
            }
            spends.replaceAnnotation(notice.spendId(), annotation);
        }
    }

    /** Every partition receives the notice, and only that of the spend has an annotation. */
    public void applyNotice(Credit.ClaimPaymentNotice notice) {
        SpendAnnotation annotation = spends.findAnnotation(notice.spendId());
        if (annotation == null || annotation.claim == null) {
            return;
        }
        annotation.bondPaidAmount += notice.amount();
        claims.addToTotals(
                notice.payee(),
                new ClaimTotals(0, 0, notice.amount(), annotation.reversal == null ? -notice.amount() : 0));
        PublicKey owner = annotation.refundRecipient;
        if (owner != null) {
            var request = new Credit.RefundRequest(notice.spendId(), notice.payee(), owner, notice.amount());
            batch.addEntry(Entries.encodeClaimRefund(request));
            orderRefund(
                    request,
                    annotation,
                    owner.equals(notice.payee()) ? 0 : getWindowEndHeight(notice.payee(), annotation.claim));
        }
        spends.replaceAnnotation(notice.spendId(), annotation);
    }

    /** Returns the last batch of the reversal window of {@code spend}, 0 if it has none, or the open batch while it is extended. */
    public long getWindowEndHeight(Spend spend, Decision certificate) {
        return spend.isMerchantPayment() ? getWindowEndHeight(spend.payee().key(), certificate) : 0;
    }

    /** Returns the nonces under which a refund with {@code nonce} is looked up and stored. */
    public List<Long> listRefundNonces(long nonce) {
        return batch.isVersion4()
                ? Stream.concat(Stream.of(nonce), RefundIds.listAliases(networkId, nonce).stream())
                        .toList()
                : List.of(nonce);
    }

    /** Returns the keys of the refusal of {@code refund}. Like the refund itself, it does not depend on the signer. */
    public List<Hash> listRefusalKeys(Operation.Refund refund, long signedNonce) {
        return listRefundNonces(signedNonce).stream()
                .map(nonce ->
                        Command.HoldFunds.forRefund(networkId, refund, nonce).holdId())
                .toList();
    }

    /** Returns the keys of the amount with which a refund ID was first refused, or first needed a hold. It takes no other amount. */
    public List<Hash> listAttemptKeys(Spend spend, long signedNonce) {
        return batch.isVersion6()
                ? listRefundNonces(signedNonce).stream()
                        .map(nonce -> networkId.hash(
                                ATTEMPT_KEY_DOMAIN,
                                new ByteWriter().write(spend.id()).writeLong(nonce)))
                        .toList()
                : List.of();
    }

    private void storeAmount(List<Hash> keys, Operation.Refund refund) {
        keys.forEach(
                key -> historyIndex.put(HistoryIndex.Kind.REFUND, key, writer -> writer.writeVarint(refund.amount())));
    }

    public Hash computeRefundKey(Spend spend, long nonce) {
        return networkId.hash(
                REFUND_KEY_DOMAIN, new ByteWriter().write(spend.id()).writeLong(nonce));
    }

    private long getWindowEndHeight(PublicKey payee, Decision certificate) {
        return batch.getReleaseHeight(payee, rules.getWindowEndHeight(certificate.height()));
    }

    /** Returns whether the owner collects returns, and the payee's reserve still holds the coins that its locks paid. */
    private boolean canAdvance(Spend spend, Decision certificate, SpendAnnotation annotation) {
        return returns.isCollecting(spend.owner(), spend.committeeId())
                && annotation.claim == null
                && getWindowEndHeight(spend, certificate) >= batch.getHeight();
    }

    private void advanceRefund(Spend spend, Decision certificate, long amount) {
        Credit.RefundRequest request = createRequest(spend, amount);
        returns.addToBalance(spend.owner(), spend.committeeId(), amount);
        batch.addEntry(Entries.encodeRefundAdvance(request, spend.committeeId()));
        batch.debitRefund(request, getWindowEndHeight(spend, certificate));
    }

    /** Funds the refund from the payer's reserve with {@code releaseHeight}, or makes it a debt if that is released. */
    private void orderRefund(Credit.RefundRequest request, SpendAnnotation annotation, long releaseHeight) {
        annotation.orderedRefundAmount += request.amount();
        if (releaseHeight >= batch.getHeight()) {
            batch.requestFundedRefund(request, releaseHeight);
            annotation.addRefundInTransit(request.amount(), batch.getHeight() + 1, archive.getSealedHeight());
        } else {
            batch.requestRefund(request);
            // Accounts.announceDebts reports the debts of version 1.
            annotation.owedRefundAmount += batch.isVersion2() ? request.amount() : 0;
        }
    }

    private void cancelClaim(Spend spend, Decision certificate, SpendAnnotation annotation) {
        batch.sendToBonds(new Credit.ClaimCancellation(spend.id()));
        if (batch.isVersion2()) {
            annotation.refundRecipient = spend.owner();
        }
        // The totals include the claims of version 1 once the first batch of version 2 has closed.
        if (rules.isVersion2(certificate.height()) || rules.isVersion2(batch.getHeight() - 1)) {
            claims.addToTotals(spend.payee().key(), new ClaimTotals(0, 0, 0, -annotation.getOutstandingAmount(spend)));
        }
    }

    /**
     * Under rules version 2, returns whether the gateways of a replaced key can have taken the spend before its grace
     * period ended. A spend without a certificate has no height, but it is no older than its locks.
     */
    private static boolean couldHaveAccepted(
            long graceEndHeight, @Nullable Decision certificate, List<LockEntry> inputLocks) {
        return certificate != null
                ? certificate.height() <= graceEndHeight
                : inputLocks.stream().allMatch(lock -> lock.createdHeight() <= graceEndHeight);
    }

    private static Credit.RefundRequest createRequest(Spend spend, long amount) {
        return new Credit.RefundRequest(spend.id(), spend.payee().key(), spend.owner(), amount);
    }

    private @Nullable Outcome checkRequest(boolean isAuthorized, Spend spend, List<LockEntry> inputLocks) {
        return switch (spend.payee()) {
            case Payee.NewLock _ -> Outcome.IRREVERSIBLE;
            case Payee.Account _ -> isAuthorized ? spends.resolveInputs(spend, inputLocks) : Outcome.UNAUTHORIZED;
        };
    }
}
