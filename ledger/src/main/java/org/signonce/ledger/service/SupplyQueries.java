package org.signonce.ledger.service;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.state.supply.SupplyLog;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Minter;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.api.ledger.SupplyPage;
import org.signonce.protocol.api.ledger.SupplyQuery;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** Answers the queries of {@link BankMethods}. */
record SupplyQueries(Partition partition) {
    CallResult<List<Minter>> getMinters() {
        return answerIn(
                LedgerRouting.COORDINATOR_PARTITION,
                "minting keys",
                () -> partition.getState().getSupply().getMinters().listMinters());
    }

    CallResult<SupplyChange> getMint(BankReference reference) {
        return answerIn(
                LedgerRouting.COORDINATOR_PARTITION,
                "mint with reference=" + reference,
                () -> getLog().findMint(reference));
    }

    CallResult<SupplyChange> getRedemption(RedemptionQuery query) {
        return answerIn(
                partition.getSetup().routing().getAccountPartition(query.account()),
                "redemption with reference=" + query.reference(),
                () -> getLog().findRedemption(query));
    }

    CallResult<SupplyPage> readChanges(SupplyQuery query) {
        long size = getLog().getSize(query.readsRedemptions());
        return query.minIndex() > size
                ? new CallResult.Failure<>(
                        ErrorCode.INVALID_ARGUMENT,
                        "the cursor's index=%d exceeds the list's size=%d".formatted(query.minIndex(), size))
                : new CallResult.Success<>(getLog().readPage(query));
    }

    /** Another partition must not answer, because its {@code NOT_FOUND} would be wrong. */
    private <R> CallResult<R> answerIn(int owningPartition, String subject, Supplier<@Nullable R> finder) {
        if (partition.getSetup().partition() != owningPartition) {
            return new CallResult.Failure<>(
                    ErrorCode.INVALID_ARGUMENT, "partition=%d holds the %s".formatted(owningPartition, subject));
        }
        R value = finder.get();
        return value == null
                ? new CallResult.Failure<>(ErrorCode.NOT_FOUND, "no " + subject)
                : new CallResult.Success<>(value);
    }

    private SupplyLog getLog() {
        return partition.getState().getSupply().getLog();
    }
}
