package org.signonce.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.ReversalBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;

/** Voids one owner's spends at the ledger, as a gateway does that then crashes. */
final class VoidedBacklog {
    private final GatewayFixture fixture;
    private final int committeeId;
    private final SigningKey owner;
    private final List<Hash> lockIds;
    private final LedgerClient ledger;
    private long nextOffset;

    /** Funds one lock for each input of a spend. */
    VoidedBacklog(GatewayFixture fixture, int committeeId, int inputCount) {
        this.fixture = fixture;
        this.committeeId = committeeId;
        owner = fixture.keys.createKey();
        long fallbackTimeMillis = fixture.simulation.getWallMillis() + GatewayFixture.LOCK_LIFETIME_MILLIS;
        var order = new LockOrder(
                new LockTerms(owner.getPublicKey(), committeeId, fallbackTimeMillis), GatewayFixture.LOCK_AMOUNT);
        lockIds = fixture
                .submitOperation(
                        new Operation.FundLocks(Collections.nCopies(inputCount, order)), fixture.keys.issuerKey)
                .getFundedLocks(fixture.keys.networkId)
                .stream()
                .map(lock -> lock.computeId(fixture.keys.networkId))
                .sorted()
                .toList();
        fixture.runBatches(2);
        ledger = new LedgerClient(fixture.environmentsByGateway.get(0), fixture.directory);
    }

    int getPartition() {
        return ledger.getRouting().getLockPartition(committeeId, owner.getPublicKey());
    }

    /** Voids {@code spendCount} new spends, and returns those for which the list had space. */
    List<Spend> listSpends(int spendCount) {
        List<Spend> listed = new ArrayList<>();
        for (int start = 0; start < spendCount; start += LedgerMethods.MAX_ITEMS) {
            List<SignedSpend> spends = Stream.generate(this::signSpend)
                    .limit(Math.min(LedgerMethods.MAX_ITEMS, spendCount - start))
                    .toList();
            List<SignedOperation> reversals =
                    ReversalBatch.signReversals(fixture.keys.networkId, spends, fixture.reversalKey);
            List<Decision> decisions = fixture.simulation
                    .<CallResult<List<Decision>>>await(callback -> ledger.submitOperations(reversals, callback))
                    .getOrThrow();
            for (int index = 0; index < spends.size(); index++) {
                if (decisions.get(index).outcome() == Outcome.VOIDED) {
                    listed.add(spends.get(index).spend());
                }
            }
        }
        return listed;
    }

    private SignedSpend signSpend() {
        long offset = nextOffset++;
        return new Spend(
                        fixture.keys.networkId,
                        owner.getPublicKey(),
                        committeeId,
                        lockIds.stream()
                                .map(lockId -> new Input(lockId, offset, 1))
                                .toList(),
                        new Payee.Account(fixture.merchant.getPublicKey()),
                        PaymentId.createRandom(fixture.terminal.terminalId(), fixture.keys.random))
                .sign(owner);
    }
}
