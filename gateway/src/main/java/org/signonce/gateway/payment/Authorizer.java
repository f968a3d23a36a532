package org.signonce.gateway.payment;

import java.util.function.BooleanSupplier;
import org.signonce.protocol.Payee;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.PublicKey;

/** Decides whether a credential may act on a spend. */
public final class Authorizer {
    private final TokenAuthority tokens;

    private final BooleanSupplier supportsHolds;

    /** @param supportsHolds whether the ledger and all gateways of the acquirer know holds. An earlier ledger books one as a purchase */
    public Authorizer(TokenAuthority tokens, BooleanSupplier supportsHolds) {
        this.supportsHolds = supportsHolds;
        this.tokens = tokens;
    }

    public boolean canAuthenticate() {
        return !tokens.isAwaitingRevocations() && tokens.hasLease();
    }

    public boolean isAuthentic(GatewayCredential credential) {
        return tokens.verify(credential);
    }

    /** Allows the terminal that the spend's payment ID names, and that terminal's merchant. */
    public Validation checkPayee(GatewayCredential credential, Spend spend) {
        return canAuthenticate()
                ? checkPayeeWithoutLease(credential, spend)
                : Validation.ofRefusal(RefusalCode.UNAVAILABLE);
    }

    /** Like {@link #checkPayee}, for a reversal, which repays a shopper and so must not wait, or for a request that is already admitted. */
    public Validation checkPayeeWithoutLease(GatewayCredential credential, Spend spend) {
        Validation merchant = checkKey(credential, spend);
        return merchant instanceof Validation.Refused
                ? merchant
                : Validation.require(
                        credential.isMerchantWide()
                                || credential.terminalId() == spend.paymentId().terminalId(),
                        RefusalCode.WRONG_PAYMENT_ID);
    }

    /** Allows the merchant that the spend pays, and each of its terminals. */
    public Validation checkMerchant(GatewayCredential credential, Spend spend) {
        return canAuthenticate() ? checkKey(credential, spend) : Validation.ofRefusal(RefusalCode.UNAVAILABLE);
    }

    private Validation checkKey(GatewayCredential credential, Spend spend) {
        if (tokens.isAwaitingRevocations()) {
            return Validation.ofRefusal(RefusalCode.UNAVAILABLE);
        }
        if (!isAuthentic(credential)) {
            // Without a lease, this may be the successor of a key whose replacement has not arrived.
            return Validation.ofRefusal(tokens.hasLease() ? RefusalCode.UNAUTHENTICATED : RefusalCode.UNAVAILABLE);
        }
        boolean isMerchantPaid = switch (spend.payee()) {
            case Payee.Account(PublicKey account) -> account.equals(credential.merchant());
            case Payee.NewLock _ -> false;
        };
        return Validation.require(isMerchantPaid, RefusalCode.WRONG_PAYEE);
    }

    /** Checks the payee and the amount. Only a spend that no merchant must reverse may come without a credential. */
    public Validation checkPayment(PaymentRequest request) {
        Spend spend = request.payment().spend();
        if (spend.isHold() && !supportsHolds.getAsBoolean()) {
            return Validation.ofRefusal(RefusalCode.UNAVAILABLE);
        }
        GatewayCredential credential = request.credential();
        Validation payee = credential == null
                ? Validation.require(!spend.isMerchantPayment(), RefusalCode.UNAUTHENTICATED)
                : checkPayee(credential, spend);
        return payee instanceof Validation.Refused
                ? payee
                : Validation.require(spend.amount() == request.expectedAmount(), RefusalCode.WRONG_AMOUNT);
    }
}
