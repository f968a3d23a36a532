package org.signonce.checker;

import static org.signonce.checker.TestEncoder.encodeFields;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.signonce.checker.TestEncoder.TestKey;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.NetworkFacts;
import org.signonce.checker.history.SenderKind;
import org.signonce.checker.history.TapOutcome;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.DomainHasher;
import org.signonce.checker.wire.LockFields;
import org.signonce.checker.wire.SpendFields;

/** Builds the history of a 3-of-5 network with one merchant, step by step. */
final class TestHistory {
    static final long LOCK_AMOUNT = 1_000;
    static final long FALLBACK_HEIGHT = 6;
    static final long FIRST_QUORUM = 0b00111;
    static final long SECOND_QUORUM = 0b11100;
    static final long WINDOW_BATCHES = 3;
    static final int SETTLED = 2;
    static final int RETURNED = 4;
    static final int CLAIMED = 5;
    static final int CLAIM_VOIDED = 6;

    record TestLock(TestKey owner, Bytes32 id) {}

    record TestSpend(TestKey owner, Bytes32 id, long amount, byte[] bytes) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final DomainHasher hasher = new DomainHasher(TestLedger.NETWORK_ID);
    private final Path directory;

    final TestLedger ledger = new TestLedger();
    final HistoryWriter writer;
    final TestKey merchant = createKey();
    final List<TestKey> operators = Stream.generate(this::createKey).limit(5).toList();
    int confirmationDepth = 1;
    int fundingCreditTag = 33;
    long claimWindowMillis;
    long rulesVersion6Height;

    TestHistory(Path directory) throws IOException, GeneralSecurityException {
        this.directory = directory;
        this.writer = new HistoryWriter(directory, "test");
    }

    private void writeFacts() throws IOException {
        List<String> operatorKeys =
                operators.stream().map(key -> key.point().toString()).toList();
        new NetworkFacts(
                        TestLedger.NETWORK_ID.toString(),
                        ledger.getKeyHex(),
                        0,
                        TestLedger.INTERVAL_MILLIS,
                        confirmationDepth,
                        (confirmationDepth + 1) * TestLedger.INTERVAL_MILLIS,
                        ledger.rulesHeight,
                        rulesVersion6Height,
                        WINDOW_BATCHES * TestLedger.INTERVAL_MILLIS,
                        claimWindowMillis,
                        1,
                        List.of(new NetworkFacts.CommitteeFacts(0, 3, operatorKeys)))
                .writeTo(directory);
    }

    Bytes32 createHash() {
        return new Bytes32(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    TestKey createKey() {
        return new TestKey(createHash());
    }

    TestLock fundLock() {
        return fundLock(FALLBACK_HEIGHT, LOCK_AMOUNT);
    }

    TestLock fundLock(long fallbackHeight, long amount) {
        TestKey owner = createKey();
        Bytes32 operationId = createHash();
        ledger.addEntry(2, createHash(), owner, amount);
        ledger.addEntry(4, operationId, owner, amount, 1);
        Bytes32 fundingId = hasher.computeHash("ledger/funding", ByteBuffer.wrap(encodeFields(operationId, 0)));
        byte[] lock = encodeFields(1, owner, 0, fallbackHeight * TestLedger.INTERVAL_MILLIS, amount, fundingId);
        return creditLock(fundingCreditTag, owner, lock);
    }

    TestSpend createSpend(TestLock lock, long offset, long amount) {
        return createSpend(lock, offset, amount, merchant);
    }

    TestSpend createSpend(TestLock lock, long offset, long amount, TestKey payee) {
        return createSpendToPayee(lock, offset, amount, encodeFields(1, payee));
    }

    /** Adds the credit of a lock that can pay at once. */
    TestLock certifyLock(TestKey owner, long amount, Bytes32 fundingId) {
        return creditLock(50, owner, encodeFields(1, encodeTerms(owner), amount, fundingId));
    }

    static byte[] encodeTerms(TestKey owner) {
        return encodeFields(owner, 0, 100 * TestLedger.INTERVAL_MILLIS);
    }

    private TestLock creditLock(int entryTag, TestKey owner, byte[] lock) {
        ledger.addEntry(entryTag, lock);
        return new TestLock(
                owner, LockFields.read(ByteBuffer.wrap(lock), hasher).id());
    }

    TestSpend createSpendToPayee(TestLock lock, long offset, long amount, byte[] payee) {
        return createSpendWithNonce(lock, offset, amount, payee, random.nextLong());
    }

    TestSpend createHold(TestLock lock, long offset, long amount, long seconds) {
        return createSpendWithNonce(lock, offset, amount, encodeFields(1, merchant), 0x401d401d40L << 24 | seconds);
    }

    private TestSpend createSpendWithNonce(TestLock lock, long offset, long amount, byte[] payee, long nonceHigh) {
        byte[] paymentId = encodeFields(7, TestEncoder.encodeLong(nonceHigh), new byte[8]);
        byte[] bytes = encodeFields(1, lock.owner(), 0, 1, lock.id(), offset, amount, payee, paymentId);
        return new TestSpend(
                lock.owner(), SpendFields.read(ByteBuffer.wrap(bytes), hasher).id(), amount, bytes);
    }

    void recordTap(TestSpend spend, TapOutcome outcome) {
        recordTap(spend, outcome, 0);
    }

    void recordTap(TestSpend spend, TapOutcome outcome, long timeMillis) {
        writer.recordTap(spend.bytes(), spend.amount(), SenderKind.HONEST, outcome, 0, timeMillis);
    }

    void settleSpend(TestSpend spend, int outcome, long voterMask) {
        ledger.addEntry(1, outcome, voterMask, spend.bytes());
        if (outcome == CLAIMED) {
            ledger.addEntry(36, spend.id(), merchant, spend.amount(), 1, operators.get(2));
        } else {
            ledger.addEntry(32, outcome == RETURNED ? spend.owner() : merchant, spend.amount());
        }
    }

    void voidSpend(TestSpend spend) {
        ledger.addEntry(6, 7, 0, spend.bytes());
    }

    void reverseSettledSpend(TestSpend spend) {
        ledger.addEntry(6, 8, spend.amount(), spend.bytes());
        ledger.addEntry(35, spend.id(), merchant, spend.owner(), spend.amount());
    }

    void payRefund(TestSpend spend) {
        ledger.addEntry(8, spend.id(), merchant, spend.owner(), spend.amount());
        ledger.addEntry(32, spend.owner(), spend.amount());
    }

    void reclaimLock(TestLock lock, long amount) {
        ledger.addEntry(9, lock.id(), lock.owner(), amount);
        ledger.addEntry(32, lock.owner(), amount);
    }

    /** Seals the open batch, and opens the first one under rules version 2. */
    void startRulesVersion2() throws GeneralSecurityException {
        ledger.sealBatch();
        ledger.rulesHeight = ledger.getOpenHeight();
    }

    void sealUntilOpen(long height) throws GeneralSecurityException {
        while (ledger.getOpenHeight() < height) {
            ledger.sealBatch();
        }
    }

    /** Seals the open batch, completes the history and checks it. */
    CheckReport check() throws IOException, GeneralSecurityException {
        ledger.sealBatch();
        writeFacts();
        ledger.export(writer);
        writer.close();
        return HistoryChecker.check(directory);
    }
}
