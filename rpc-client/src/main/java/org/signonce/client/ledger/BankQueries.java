package org.signonce.client.ledger;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.BankMethods;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Minter;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.api.ledger.SupplyPage;
import org.signonce.protocol.api.ledger.SupplyQuery;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** The queries of {@link BankMethods}. {@link LedgerClient#getBankQueries} returns an instance. */
public final class BankQueries {
    private final LedgerRouting routing;
    private final PrimaryCaller caller;

    BankQueries(LedgerRouting routing, PrimaryCaller caller) {
        this.routing = routing;
        this.caller = caller;
    }

    public void getMinters(Consumer<CallResult<List<Minter>>> callback) {
        caller.call(LedgerRouting.COORDINATOR_PARTITION, BankMethods.GET_MINTERS, Empty.INSTANCE, callback);
    }

    public void findMint(BankReference reference, Consumer<CallResult<Optional<SupplyChange>>> callback) {
        caller.call(
                LedgerRouting.COORDINATOR_PARTITION,
                BankMethods.GET_MINT,
                reference,
                result -> callback.accept(toOptional(result)));
    }

    public void findRedemption(RedemptionQuery query, Consumer<CallResult<Optional<SupplyChange>>> callback) {
        caller.call(
                routing.getAccountPartition(query.account()),
                BankMethods.GET_REDEMPTION,
                query,
                result -> callback.accept(toOptional(result)));
    }

    public void readSupplyChanges(int partition, SupplyQuery query, Consumer<CallResult<SupplyPage>> callback) {
        caller.call(partition, BankMethods.READ_SUPPLY_CHANGES, query, callback);
    }

    /** Explains why the ledger answered the {@code redemption} of {@code account} with {@code refusal}. */
    public void describeRefusal(
            PublicKey account, Operation.Redeem redemption, Outcome refusal, Consumer<CallResult<String>> callback) {
        if (refusal == Outcome.REFERENCE_REUSED) {
            caller.call(
                    routing.getAccountPartition(account),
                    BankMethods.GET_REDEMPTION,
                    new RedemptionQuery(account, redemption.reference()),
                    result -> callback.accept(result.map(first -> describeReuse(first, redemption))));
        } else if (refusal == Outcome.UNAUTHORIZED) {
            callback.accept(new CallResult.Success<>("the account's key is frozen or recovered"));
        } else if (refusal == Outcome.INSUFFICIENT_FUNDS) {
            caller.call(
                    routing.getAccountPartition(account),
                    LedgerMethods.GET_ACCOUNT_DETAILS,
                    account,
                    result -> callback.accept(result.map(details -> describeShortage(redemption.amount(), details))));
        } else {
            callback.accept(new CallResult.Success<>("the ledger refused to redeem amount=%s: %s"
                    .formatted(redemption.amount(), refusal.getExternalName())));
        }
    }

    public static String describeReuse(SupplyChange first, Operation.Redeem redemption) {
        return "reference '%s' has already redeemed %s, not %s; another redemption needs a new reference"
                .formatted(redemption.reference(), first.amount(), redemption.amount());
    }

    private static String describeShortage(long amount, AccountDetails details) {
        return "the available balance did not cover amount=%s; the account has %s available and %s reserved for refunds"
                .formatted(amount, details.getAvailableAmount(), details.reservedAmount());
    }

    private static CallResult<Optional<SupplyChange>> toOptional(CallResult<SupplyChange> result) {
        return result instanceof CallResult.Failure<SupplyChange> failure && failure.code() == ErrorCode.NOT_FOUND
                ? new CallResult.Success<>(Optional.empty())
                : result.map(Optional::of);
    }
}
