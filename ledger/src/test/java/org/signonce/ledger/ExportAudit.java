package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.signonce.client.ledger.MovementReader;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionSummary;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.Totals;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** Replays the exported batches as docs/protocol/ledger.md specifies them, and checks them against their headers. */
final class ExportAudit {
    private static final Domain ENTRIES_DOMAIN = new Domain("ledger/entries");

    final Map<Hash, Decision> certificateDecisions = new HashMap<>();
    final Map<Input, Long> releaseHeights = new HashMap<>();
    final Map<PublicKey, Long> balances = new HashMap<>();
    final Map<PublicKey, Long> returnBalances = new HashMap<>();

    private final SimulatedLedger ledger;
    private final Set<Hash> createdLockIds = new HashSet<>();
    private final NetworkId networkId;
    private final Map<Hash, Long> unspentByLock = new HashMap<>();
    private final Map<Hash, IntervalSet> spentByLock = new HashMap<>();
    private final Map<Hash, Spend> spendsById = new HashMap<>();

    /** By spend ID: what locks and bonds have paid, and what has been paid back. */
    private final Map<Hash, Long> paidAmounts = new HashMap<>();

    private final Map<Hash, Long> refundedAmounts = new HashMap<>();
    private final long lastHeight;
    private long issuedTotal;
    private long bondTotal;
    private long heldTotal;

    /** Audits every batch up to the newest one. */
    ExportAudit(SimulatedLedger ledger) {
        this.ledger = ledger;
        networkId = ledger.keys.networkId;
        lastHeight = ledger.getSealedHeight() + 1;
        ledger.awaitConfirmed(lastHeight);
        Hash previousHash = Hash.ZERO;
        for (long height = 0; height <= lastHeight; height++) {
            previousHash = auditBatch(height, previousHash);
        }
        balances.forEach((account, balance) -> auditMovements(account, balance));
        paidAmounts.forEach((spendId, amount) ->
                assertThat(amount).isLessThanOrEqualTo(spendsById.get(spendId).amount()));
        refundedAmounts.forEach((spendId, amount) -> assertThat(amount).isLessThanOrEqualTo(paidAmounts.get(spendId)));
    }

    /** Checks the status of every spend against the entries. Requires that no value has moved since the audit. */
    void auditSpendDetails() {
        spendsById.forEach((spendId, spend) -> {
            SpendDetails details = ledger.getSpendDetails(spend);
            assertThat(details.getPaidAmount() + details.returnedAmount())
                    .isEqualTo(paidAmounts.getOrDefault(spendId, 0L));
            assertThat(details.refunds().receivedAmount()).isEqualTo(refundedAmounts.getOrDefault(spendId, 0L));
            assertThat(details.refunds().inTransitAmount()).isZero();
            if (details.status().reversal() != null) {
                assertThat(details.refunds().getOrderedAmount()).isEqualTo(details.getPaidAmount());
            }
        });
    }

    private void auditMovements(PublicKey account, long expectedBalance) {
        var reader =
                new MovementReader(ledger.client, account, MovementReader.Position.createEndOfBatch(lastHeight), 0, 16);
        List<MovementReader.Item> items = ledger.readAllMovements(reader);
        assertThat(reader.getStartBalance()).isEqualTo(expectedBalance);
        assertThat(items.stream()
                        .mapToLong(item -> item.movement().getSignedAmount())
                        .sum())
                .isEqualTo(expectedBalance);
    }

    private Hash auditBatch(long height, Hash previousHash) {
        SealedBatch batch = ledger.call(callback -> ledger.client.getBatch(0, height, callback));
        assertThat(batch.header().verify(ledger.parameters)).isTrue();
        assertThat(batch.header().header())
                .isEqualTo(SealedBatch.createHeader(ledger.parameters, height, previousHash, batch.summaries()));
        for (int partition = 0; partition < batch.summaries().size(); partition++) {
            auditPartition(partition, height, batch.summaries().get(partition));
        }
        assertThat(sumTotals(batch, Totals::issued)).isEqualTo(issuedTotal);
        assertThat(sumTotals(batch, Totals::bonds)).isEqualTo(bondTotal);
        assertThat(sumTotals(batch, Totals::accounts))
                .isEqualTo(sumNonNegative(balances) + sumNonNegative(returnBalances) + heldTotal);
        assertThat(sumTotals(batch, Totals::locks)).isEqualTo(sumNonNegative(unspentByLock));
        assertThat(sumTotals(batch, Totals::netSent)).isZero();
        return batch.header().header().computeHash(networkId);
    }

    private void auditPartition(int partition, long height, PartitionSummary summary) {
        ByteWriter operations = new ByteWriter();
        ByteWriter credits = new ByteWriter();
        List<Hash> lockIds = new ArrayList<>();
        int cursor = 0;
        do {
            int pageCursor = cursor;
            ExportPage page =
                    ledger.call(callback -> ledger.client.exportBatch(partition, height, pageCursor, callback));
            ByteReader reader = new ByteReader(networkId, page.entries());
            while (reader.getRemaining() > 0) {
                byte[] entry = reader.readBytes("entry", Integer.MAX_VALUE);
                (entry[0] < 32 ? operations : credits).writeBytes(entry);
                applyEntry(new ByteReader(networkId, entry), height, lockIds);
            }
            cursor = page.nextCursor();
        } while (cursor != 0);
        assertThat(summary.operationsHash()).isEqualTo(networkId.hash(ENTRIES_DOMAIN, operations));
        assertThat(summary.creditsHash()).isEqualTo(networkId.hash(ENTRIES_DOMAIN, credits));
        assertThat(summary.lockRoot())
                .isEqualTo(MerkleTree.build(networkId, lockIds).getRoot());
    }

    private void applyEntry(ByteReader entry, long height, List<Hash> lockIds) {
        int tag = entry.readByte();
        switch (tag) {
            case 1 -> applySpend(entry, height);
            case 2, 3, 4, 5, 8, 9, 10, 11, 14 -> applyMovement(tag, entry);
            case 12 -> {
                entry.skip(2 * PublicKey.BYTES);
                long amount = entry.readVarint();
                issuedTotal += amount;
                bondTotal += amount;
            }
            case 21 -> {
                entry.skip(Hash.BYTES + 2 * PublicKey.BYTES);
                issuedTotal += entry.readVarint();
            }
            case 22 -> {
                entry.skip(Hash.BYTES);
                PublicKey account = PublicKey.readFrom(entry);
                long amount = entry.readVarint();
                issuedTotal -= amount;
                balances.merge(account, -amount, Long::sum);
            }
            case 13 -> applyPartialPayment(entry);
            case 20 -> {
                entry.readVarint();
                long capturedAmount = entry.readVarint();
                Spend spend = entry.readFully(Spend::readFrom);
                heldTotal -= spend.amount();
                returnBalances.computeIfPresent(
                        spend.owner(), (_, balance) -> balance + spend.amount() - capturedAmount);
            }
            case 24 -> applyRelease(entry, height);
            case 32, 40 -> balances.merge(PublicKey.readFrom(entry), entry.readVarint(), Long::sum);
            case 17 -> {
                entry.skip(Hash.BYTES);
                entry.readVarint();
                returnBalances.merge(Payee.readFrom(entry).key(), -entry.readVarint(), Long::sum);
            }
            case 16 ->
                assertThat(returnBalances.put(PublicKey.readFrom(entry), 0L)).isNull();
            case 18 -> {
                entry.skip(Hash.BYTES + PublicKey.BYTES);
                returnBalances.merge(PublicKey.readFrom(entry), entry.readVarint(), Long::sum);
            }
            case 51 -> applyMovement(8, entry);
            case 33, 50 -> {
                Lock lock = Lock.readFrom(entry);
                lockIds.add(lock.computeId(networkId));
                assertThat(createdLockIds.add(lockIds.getLast())).isTrue();
                assertThat(tag == 50 || !unspentByLock.containsKey(lockIds.getLast()))
                        .isTrue();
                unspentByLock.merge(lockIds.getLast(), lock.amount(), Long::sum);
            }
            case 34, 41 -> {
                entry.skip(tag == 34 ? PublicKey.BYTES : 2 * PublicKey.BYTES);
                bondTotal += entry.readVarint();
            }
            default ->
                assertThat(tag).isIn(6, 7, 15, 23, 25, 28, 35, 36, 37, 38, 39, 42, 43, 44, 45, 46, 47, 48, 49, 52, 61);
        }
    }

    private void applyMovement(int tag, ByteReader entry) {
        Hash id = Hash.readFrom(entry);
        PublicKey key = PublicKey.readFrom(entry);
        entry.skip(Set.of(3, 5, 8, 10, 14).contains(tag) ? PublicKey.BYTES : 0);
        long amount = entry.readVarint();
        switch (tag) {
            case 2 -> {
                issuedTotal += amount;
                balances.merge(key, amount, Long::sum);
            }
            case 9 -> assertThat(unspentByLock.remove(id)).isEqualTo(amount);
            case 8 -> {
                balances.merge(key, -amount, Long::sum);
                refundedAmounts.merge(id, amount, Long::sum);
            }
            case 10 -> {
                bondTotal -= amount;
                paidAmounts.merge(id, amount, Long::sum);
            }
            case 11, 14 -> bondTotal -= amount;
            default -> balances.merge(key, -amount, Long::sum);
        }
    }

    private void applySpend(ByteReader entry, long height) {
        Outcome outcome = Outcome.readFrom(entry);
        assertThat(Long.bitCount(entry.readVarint())).isGreaterThanOrEqualTo(ledger.keys.committee.threshold());
        Spend spend = entry.readFully(Spend::readFrom);
        assertThat(certificateDecisions.put(spend.id(), new Decision(outcome, height)))
                .isNull();
        spendsById.put(spend.id(), spend);
        heldTotal += outcome == Outcome.SETTLED && spend.isHold() ? spend.amount() : 0;
        if (outcome == Outcome.RETURNED) {
            returnBalances.computeIfPresent(spend.owner(), (_, balance) -> balance + spend.amount());
        }
        if (outcome == Outcome.CLAIMED || outcome == Outcome.CLAIM_VOIDED) {
            assertThat(spend.inputs()).anyMatch(this::overlapsSpentCoins);
        } else {
            spend.inputs().forEach(input -> consumeRange(spend.id(), input));
        }
    }

    private void applyPartialPayment(ByteReader entry) {
        Hash spendId = Hash.readFrom(entry);
        entry.skip(PublicKey.BYTES);
        Hash lockId = Hash.readFrom(entry);
        IntervalSet coins = IntervalSet.readFrom(entry);
        for (int index = 0; index < coins.getIntervalCount(); index++) {
            Input range = new Input(lockId, coins.getStart(index), coins.getEnd(index) - coins.getStart(index));
            assertThat(spendsById.get(spendId).inputs())
                    .anyMatch(input -> input.lockId().equals(lockId)
                            && input.offset() <= range.offset()
                            && range.end() <= input.end());
            consumeRange(spendId, range);
        }
    }

    private void applyRelease(ByteReader entry, long height) {
        Hash lockId = Hash.readFrom(entry);
        Committee.readId(entry);
        PublicKey owner = PublicKey.readFrom(entry);
        IntervalSet coins = IntervalSet.readFrom(entry);
        returnBalances.computeIfPresent(owner, (_, balance) -> balance + coins.getTotalLength());
        for (int index = 0; index < coins.getIntervalCount(); index++) {
            Input range = new Input(lockId, coins.getStart(index), coins.getEnd(index) - coins.getStart(index));
            debitLock(range);
            releaseHeights.put(range, height);
        }
    }

    private void consumeRange(Hash spendId, Input range) {
        debitLock(range);
        paidAmounts.merge(spendId, range.amount(), Long::sum);
    }

    private void debitLock(Input range) {
        assertThat(overlapsSpentCoins(range))
                .as("a coin of %s is paid twice", range)
                .isFalse();
        spentByLock.put(
                range.lockId(),
                spentByLock.getOrDefault(range.lockId(), IntervalSet.EMPTY).add(range.offset(), range.end()));
        unspentByLock.merge(range.lockId(), -range.amount(), Long::sum);
    }

    private boolean overlapsSpentCoins(Input range) {
        return spentByLock.getOrDefault(range.lockId(), IntervalSet.EMPTY).overlaps(range.offset(), range.end());
    }

    private static long sumTotals(SealedBatch batch, Function<Totals, Long> field) {
        return batch.summaries().stream()
                .map(PartitionSummary::totals)
                .map(field)
                .reduce(0L, Long::sum);
    }

    private static long sumNonNegative(Map<?, Long> amounts) {
        assertThat(amounts.values()).allMatch(amount -> amount >= 0);
        return amounts.values().stream().reduce(0L, Long::sum);
    }
}
