package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;

/** The issuer's and auditor's access to the ledger. Each method runs the simulation until the ledger answers. */
public final class BlockingLedger {
    private static final int RELEASE_ENTRY_TAG = 24;

    private final Testbed testbed;
    private final LedgerClient ledger;
    private long issuedAmount;

    public BlockingLedger(Testbed testbed) {
        this.testbed = testbed;
        this.ledger = new LedgerClient(
                testbed.simulation.addClientMachine("auditor").boot(), testbed.directory, Duration.ofMinutes(1));
    }

    public void issueFunds(PublicKey account, long amount) {
        submitOperation(new Operation.Issue(account, amount), testbed.issuerKey);
        issuedAmount += amount;
    }

    /** Returns all money issued so far, with the genesis bonds. */
    long getIssuedAmount() {
        return issuedAmount + testbed.operatorKeys.size() * Servers.getGenesisBond(testbed.scenario);
    }

    public void submitOperation(Operation operation, SigningKey signer) {
        submitOperation(ledger.signOperation(operation, signer));
    }

    /** Returns the ledger's decision, which may be a refusal. */
    public Decision tryOperation(Operation operation, SigningKey signer) {
        return awaitResult(callback -> ledger.submitOperation(ledger.signOperation(operation, signer), callback));
    }

    public Decision submitOperation(SignedOperation operation) {
        Decision decision = awaitResult(callback -> ledger.submitOperation(operation, callback));
        testbed.require(
                !decision.outcome().isRefusal(), () -> "the ledger refused %s: %s".formatted(operation, decision));
        return decision;
    }

    /** Waits until every partition has confirmed {@code height}. */
    public void awaitConfirmed(long height) {
        for (int index = 0; index < testbed.scenario.settings().ledgerPartitionCount(); index++) {
            int partition = index;
            this.<PartitionStatus>awaitResult(callback -> ledger.awaitConfirmed(partition, height, callback));
        }
    }

    public SealedBatch getBatch(int partition, long height) {
        return awaitResult(callback -> ledger.getBatch(partition, height, callback));
    }

    /** Returns the ranges of {@code owner} that the sealed batches have released, each with its height. */
    Map<Input, Long> readReleaseHeights(PublicKey owner, long lastHeight) {
        awaitConfirmed(lastHeight);
        Map<Input, Long> heightsByRange = new LinkedHashMap<>();
        for (int partition = 0; partition < testbed.scenario.settings().ledgerPartitionCount(); partition++) {
            for (long height = 1; height <= lastHeight; height++) {
                for (ByteReader entry : readEntries(partition, height, 0)) {
                    if (entry.readByte() == RELEASE_ENTRY_TAG) {
                        Hash lockId = Hash.readFrom(entry);
                        Committee.readId(entry);
                        IntervalSet coins = PublicKey.readFrom(entry).equals(owner)
                                ? IntervalSet.readFrom(entry)
                                : IntervalSet.EMPTY;
                        for (int index = 0; index < coins.getIntervalCount(); index++) {
                            heightsByRange.put(
                                    new Input(
                                            lockId, coins.getStart(index), coins.getEnd(index) - coins.getStart(index)),
                                    height);
                        }
                    }
                }
            }
        }
        return heightsByRange;
    }

    List<ByteReader> readEntries(int partition, long height, int cursor) {
        ExportPage page = awaitResult(callback -> ledger.exportBatch(partition, height, cursor, callback));
        List<ByteReader> entries = new ArrayList<>();
        for (ByteReader reader = new ByteReader(testbed.networkId, page.entries()); reader.getRemaining() > 0; ) {
            entries.add(new ByteReader(testbed.networkId, reader.readBytes("entry", Integer.MAX_VALUE)));
        }
        if (page.nextCursor() != 0) {
            entries.addAll(readEntries(partition, height, page.nextCursor()));
        }
        return entries;
    }

    public AccountStatus getAccount(PublicKey account) {
        return awaitResult(callback -> ledger.getAccount(account, callback));
    }

    public SpendStatus getSpendStatus(Spend spend) {
        return awaitResult(callback -> ledger.getSpendStatus(spend, callback));
    }

    public AccountDetails getAccountDetails(PublicKey account) {
        return awaitResult(callback -> ledger.getAccountDetails(account, callback));
    }

    List<SpendDetails> getSpendDetails(List<Spend> spends) {
        return awaitResult(callback -> ledger.getSpendDetails(spends, callback));
    }

    BondStatus getBond(PublicKey operator) {
        return awaitResult(callback -> ledger.getBond(operator, callback));
    }

    /** Returns the balance of {@code owner} plus the unspent coins of its live locks. */
    long sumFunds(PublicKey owner) {
        return getAccount(owner).balance()
                + listLocks(owner).stream()
                        .mapToLong(LockStatus::getUnspentAmount)
                        .sum();
    }

    long sumReturnBalances(PublicKey owner) {
        return testbed.directory.committees().stream()
                .map(committee -> new FundsQuery(committee.id(), owner, List.of(), 0, 0))
                .mapToLong(query -> this.<Funds>awaitResult(callback -> ledger.watchFunds(query, callback))
                        .returnBalance())
                .sum();
    }

    /** Waits until {@code batchCount} batches after the open one are confirmed. */
    void awaitBatches(long batchCount) {
        awaitConfirmed(getOpenHeight() + batchCount);
    }

    /** Returns the height of the first batch that is not sealed. */
    long getOpenHeight() {
        PartitionStatus status = awaitResult(callback -> ledger.getStatus(0, callback));
        return status.sealedHeader().header().height() + 1;
    }

    /** Returns the live locks of {@code owner} in all committees. */
    public List<LockStatus> listLocks(PublicKey owner) {
        List<LockStatus> locks = new ArrayList<>();
        for (Committee committee : testbed.directory.committees()) {
            locks.addAll(
                    this.<List<LockStatus>>awaitResult(callback -> ledger.getLocks(committee.id(), owner, callback)));
        }
        return locks;
    }

    /** Passes the live locks of the owner and committee of {@code spend} to {@code callback}, without running the simulation. */
    void fetchLocks(Spend spend, Consumer<List<LockStatus>> callback) {
        ledger.getLocks(spend.committeeId(), spend.owner(), result -> {
            if (result instanceof CallResult.Failure && testbed.faultHistory.hasActiveFault()) {
                fetchLocks(spend, callback);
            } else {
                callback.accept(result.getOrThrow());
            }
        });
    }

    private <T> T awaitResult(Consumer<Consumer<CallResult<T>>> call) {
        CallResult<T> result = testbed.simulation.await(call);
        testbed.require(result instanceof CallResult.Success, () -> "liveness: the ledger answered " + result);
        return result.getOrThrow();
    }
}
