package org.signonce.checker;

import static org.signonce.checker.TestEncoder.encodeFields;
import static org.signonce.checker.TestEncoder.encodeLong;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.wire.BatchFields.Summary;
import org.signonce.checker.wire.BatchFields.Totals;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.DomainHasher;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LedgerEntry.ReturnsCollection;

/** Seals whatever entries a test adds, right or wrong, into signed batches of one partition. */
final class TestLedger {
    static final Bytes32 NETWORK_ID = new Bytes32(1, 2, 3, 4);
    static final long INTERVAL_MILLIS = 10_000;

    private final DomainHasher hasher = new DomainHasher(NETWORK_ID);
    private final KeyPair keyPair;
    private final ByteArrayOutputStream operations = new ByteArrayOutputStream();
    private final ByteArrayOutputStream credits = new ByteArrayOutputStream();
    private final Set<ReturnsCollection> collections = new HashSet<>();
    private final Set<ReturnsCollection> sealedCollections = new HashSet<>();
    private Totals totals = Totals.ZERO;

    /** By height. Tests may corrupt these before {@link #export}. */
    final List<byte[]> headers = new ArrayList<>();

    final List<byte[]> pages = new ArrayList<>();
    /** The first batch under rules version 2, or 0. */
    long rulesHeight;

    /** The batch whose page {@link #export} omits, or 0. */
    long unexportedHeight;

    Bytes32 previousHash = Bytes32.ZERO;
    UnaryOperator<Totals> totalsCorruption = UnaryOperator.identity();

    TestLedger() throws GeneralSecurityException {
        keyPair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        addHeader(Bytes32.ZERO, encodeFields(0));
        pages.add(new byte[0]);
    }

    String getKeyHex() {
        return HexFormat.of().formatHex(keyPair.getPublic().getEncoded(), 12, 44);
    }

    long getOpenHeight() {
        return headers.size();
    }

    boolean hasRulesVersion2() {
        return rulesHeight > 0 && getOpenHeight() >= rulesHeight;
    }

    void addEntry(int tag, Object... fields) {
        byte[] entry = encodeFields(tag, encodeFields(fields));
        (tag < LedgerEntry.FIRST_CREDIT_TAG ? operations : credits).writeBytes(encodeFields(entry.length, entry));
    }

    void collectReturns(TestEncoder.TestKey owner) {
        addEntry(16, owner, 0);
        collections.add(new ReturnsCollection(owner.point(), 0));
    }

    void sealBatch() throws GeneralSecurityException {
        byte[] page = encodeFields(operations.toByteArray(), credits.toByteArray());
        operations.reset();
        credits.reset();
        BatchReplay replay =
                new BatchReplay(NETWORK_ID, totals, hasRulesVersion2(), Set.copyOf(sealedCollections)::contains);
        sealedCollections.addAll(collections);
        replay.applyPage(ByteBuffer.wrap(page));
        Summary summary = replay.finishSummary();
        totals = totalsCorruption.apply(summary.totals());
        pages.add(page);
        addHeader(
                summary.lockRoot(),
                encodeFields(
                        1,
                        summary.lockCount(),
                        summary.lockRoot(),
                        summary.operationsHash(),
                        summary.creditsHash(),
                        encodeLong(totals.issued()),
                        encodeLong(totals.accounts()),
                        encodeLong(totals.locks()),
                        encodeLong(totals.bonds()),
                        encodeLong(totals.netSent())));
    }

    void export(HistoryWriter writer) {
        headers.forEach(writer::recordLedgerHeader);
        for (int height = 1; height < pages.size(); height++) {
            if (height != unexportedHeight) {
                writer.recordLedgerPage(0, height, 0, pages.get(height));
            }
        }
    }

    private void addHeader(Bytes32 lockRoot, byte[] summaries) throws GeneralSecurityException {
        Bytes32 contentRoot = hasher.computeHash("ledger/content", ByteBuffer.wrap(summaries));
        byte[] header = encodeFields(
                1, getOpenHeight(), getOpenHeight() * INTERVAL_MILLIS, previousHash, lockRoot, contentRoot);
        previousHash = hasher.computeHash("header", ByteBuffer.wrap(header));
        Signature signer = Signature.getInstance("Ed25519");
        signer.initSign(keyPair.getPrivate());
        signer.update(hasher.computeHash("header/sealed", previousHash).toByteArray());
        headers.add(encodeFields(header, 0, signer.sign(), summaries));
    }
}
