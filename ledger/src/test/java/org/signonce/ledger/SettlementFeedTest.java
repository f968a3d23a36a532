package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.SignedTree;
import org.signonce.protocol.VoteList;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.ledger.ClosedLock;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.SettlementFeedMethods;
import org.signonce.protocol.api.ledger.SettlementFeedPage;
import org.signonce.protocol.api.ledger.SettlementFeedQuery;
import org.signonce.protocol.api.ledger.TreeReceipt;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

class SettlementFeedTest {
    private static final Duration FEED_DELAY = Duration.ofMillis(3_100);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchant = ledger.keys.createKey();
    private final PublicKey member = ledger.keys.committee.operators().getLast();
    private final long[] cursors = new long[ledger.directory.ledgerPartitions().size()];

    /**
     * The model is the set of consumed coins of each lock. Some spends settle late, out of order, twice or never. A leaf that lay above a
     * gap may be named once that has closed.
     */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
    void namesExactlyTheSubmittedLeavesWhoseLocksAreSpentUpToThem(long seed) {
        var random = new Random(seed);
        List<OwnedLock> locks = ledger.fundLocks(
                Stream.generate(ledger.keys::createKey)
                        .limit(12)
                        .flatMap(key -> Stream.of(key, key))
                        .toList(),
                100_000,
                SimulatedLedger.DISTANT_HEIGHT);
        Map<Hash, Long> nextOffsets = new HashMap<>();
        Map<Hash, BitSet> consumedCoins = new HashMap<>();
        List<List<Certificate>> trees = new ArrayList<>();
        Set<Certificate> deferred = new HashSet<>();
        Predicate<Certificate> isGapless = certificate -> certificate.spend().inputs().stream()
                .allMatch(input -> consumedCoins.get(input.lockId()).nextClearBit(0) >= input.end());
        for (int round = 0; round < 12; round++) {
            List<SignedSpend> spends = new ArrayList<>();
            for (int count = 1 + random.nextInt(round % 2 == 0 ? 4 : 70); count > 0; count--) {
                int firstIndex = 2 * random.nextInt(seed % 2 == 0 ? 12 : 1);
                Input[] inputs = locks.subList(firstIndex, firstIndex + 1 + random.nextInt(2)).stream()
                        .map(lock -> lock.range(nextOffsets.merge(lock.id(), 3L, Long::sum) - 3, 3))
                        .toArray(Input[]::new);
                spends.add(ledger.createSpend(
                        locks.get(firstIndex).ownerKey(), new Payee.Account(merchant.getPublicKey()), inputs));
            }
            trees.add(certifyTogether(spends));
            if (random.nextInt(5) == 0) {
                ledger.restartAll();
            }
            for (List<Certificate> tree : List.of(trees.getLast(), trees.get(random.nextInt(trees.size())))) {
                int omittedPercent = random.nextBoolean() ? 0 : 15;
                List<Certificate> submitted = new ArrayList<>(tree.stream()
                        .filter(_ -> random.nextInt(100) >= omittedPercent)
                        .toList());
                if (random.nextBoolean()) {
                    Collections.shuffle(submitted, random);
                }
                submitBundles(submitted, random.nextBoolean());
                submitted.stream()
                        .flatMap(certificate -> certificate.spend().inputs().stream())
                        .forEach(input -> consumedCoins
                                .computeIfAbsent(input.lockId(), _ -> new BitSet())
                                .set((int) input.offset(), (int) input.end()));
                ledger.simulation.runFor(FEED_DELAY);
                Set<Certificate> named = new HashSet<>();
                for (TreeReceipt receipt : readReceipts()) {
                    List<Certificate> namedTree = trees.stream()
                            .filter(candidate -> getTreeId(candidate).equals(receipt.treeId()))
                            .findFirst()
                            .orElseThrow();
                    receipt.listLeaves(namedTree.size()).stream()
                            .mapToObj(namedTree::get)
                            .forEach(named::add);
                }

                List<Certificate> expected =
                        submitted.stream().filter(isGapless).toList();
                assertThat(named.containsAll(expected)).isTrue();
                expected.forEach(named::remove);
                assertThat(named).allMatch(isGapless.and(deferred::contains));
                submitted.stream().filter(isGapless.negate()).forEach(deferred::add);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0, true", "50, true", "60, false"})
    void namesALeafAboveAGapIfThatClosesWithinAMinute(int gapSeconds, boolean isNamed) {
        OwnedLock lock = ledger.fundLock(5000);
        List<Certificate> retry = certifyTogether(List.of(ledger.createSpend(lock, 10, 10, merchant)));
        submitBundles(retry, /* isCompact= */ true);
        ledger.simulation.runFor(Duration.ofSeconds(gapSeconds));
        assertThat(readReceipts()).isEmpty();

        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 10, merchant)));
        ledger.simulation.runFor(Duration.ofSeconds(8));

        assertThat(readReceipts())
                .filteredOn(receipt -> receipt.treeId().equals(getTreeId(retry))
                        && receipt.listLeaves(1).get(0))
                .hasSize(isNamed ? 1 : 0);
    }

    @Test
    void describesAWholeTreeInConstantSpaceForAllMembersAndNobodyElse() {
        OwnedLock lock = ledger.fundLock(5000);
        List<Certificate> tree = certifyTogether(IntStream.range(0, 500)
                .mapToObj(index -> ledger.createSpend(lock, index, 1, merchant))
                .toList());
        submitBundles(tree, /* isCompact= */ true);
        long key = tree.getFirst().spend().partitionKey();
        int partition = ledger.directory.getLedgerPartitionIndex(key);
        assertThat(readPage(partition, member, KeyRange.ALL, 0).receipts())
                .as("a slow signer may not have the tree yet")
                .isEmpty();

        ledger.simulation.runFor(FEED_DELAY);

        for (PublicKey operator : ledger.keys.committee.operators()) {
            assertThat(readPage(partition, operator, new KeyRange(key, key + 1), 0)
                            .receipts())
                    .singleElement()
                    .matches(receipt -> receipt.encode().length == 18
                            && receipt.listLeaves(500).cardinality() == 500);
        }
        assertThat(readPage(partition, merchant.getPublicKey(), KeyRange.ALL, 0).receipts())
                .isEmpty();
        assertThat(readPage(partition, member, new KeyRange(0, key), 0).receipts())
                .isEmpty();
    }

    @Test
    void namesNoCertificateThatTheMirrorLacks() {
        OwnedLock lock = ledger.fundLock(5000);
        List<Certificate> tree = certifyTogether(List.of(ledger.createSpend(lock, 0, 1, merchant)));
        int partition =
                ledger.directory.getLedgerPartitionIndex(tree.getFirst().spend().partitionKey());
        ledger.getMirror(partition).losePower();
        ledger.client.submitCertificates(tree, _ -> {});
        ledger.simulation.runFor(FEED_DELAY.multipliedBy(2));
        assertThat(readReceipts()).isEmpty();

        ledger.start(ledger.getMirror(partition));
        ledger.simulation.runFor(FEED_DELAY.multipliedBy(3));

        assertThat(readReceipts()).isNotEmpty();
    }

    /** The locks of one partition fill more than one page. */
    @Test
    void listsEachClosedLockWithItsNumbersAfterAMinute() {
        List<OwnedLock> locks = ledger.fundLocks(
                Collections.nCopies(SettlementFeedPage.MAX_ENTRIES + 50, ledger.keys.createKey()),
                2,
                SimulatedLedger.DISTANT_HEIGHT);
        List<SignedSpend> spends = locks.stream()
                .map(lock -> ledger.createSpend(lock, 0, lock.equals(locks.getFirst()) ? 1 : 2, merchant))
                .toList();
        ledger.submit(certifyTogether(spends));
        long key = spends.getFirst().spend().partitionKey();
        List<ClosedLock> expected = locks.stream()
                .skip(1)
                .map(lock -> new ClosedLock(
                        new LockReference(key, lock.id().word0(), lock.id().word1()),
                        List.of(ledger.getLock(lock.lock()).proof().getLockNumber())))
                .toList();
        ledger.simulation.runFor(Duration.ofSeconds(55));
        assertThat(readPages()).flatMap(SettlementFeedPage::closedLocks).isEmpty();

        ledger.simulation.runFor(Duration.ofSeconds(12));

        assertThat(readPages()).flatMap(SettlementFeedPage::closedLocks).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void refusesLockLookupsBeyondItsRateUntilTheNextSecond() {
        List<LockReference> locks = Collections.nCopies(LedgerMethods.MAX_LOCK_REFERENCES, new LockReference(0, 1, 2));
        List<CallResult<List<IntervalSet>>> results = new ArrayList<>();
        Runnable lookup = () -> ledger.clientEnvironment
                .getNetwork()
                .call(ledger.getPrimary(0).getEndpoint(), LedgerMethods.GET_SPENT_RANGES, locks, TIMEOUT, results::add);
        for (int lockCount = 0; lockCount < 500_000; lockCount += locks.size()) {
            lookup.run();
        }
        ledger.simulation.runFor(TIMEOUT.multipliedBy(2));
        assertThat(results)
                .anyMatch(result ->
                        result instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.OVERLOADED);

        lookup.run();
        ledger.simulation.runFor(TIMEOUT);

        assertThat(results.getLast()).isInstanceOf(CallResult.Success.class);
    }

    private List<Certificate> certifyTogether(List<SignedSpend> spends) {
        VoteTree tree = VoteTree.build(
                ledger.keys.networkId, spends.stream().map(SignedSpend::id).toList());
        var signed = new SignedTree(
                tree,
                ledger.keys.operatorKeys.stream()
                        .limit(ledger.keys.committee.threshold())
                        .map(key -> SignedRoot.sign(tree, key))
                        .toList());
        return IntStream.range(0, spends.size())
                .mapToObj(index -> new Certificate(spends.get(index), VoteList.of(signed, index)))
                .toList();
    }

    private static TreeReceipt.TreeId getTreeId(List<Certificate> tree) {
        return TreeReceipt.TreeId.of(
                tree.getFirst().votes().getFirst().root().tree().getRoot());
    }

    private void submitBundles(List<Certificate> certificates, boolean isCompact) {
        IntStream.range(0, cursors.length).forEach(partition -> {
            List<Certificate> selected = certificates.stream()
                    .filter(certificate -> ledger.directory.getLedgerPartitionIndex(
                                    certificate.spend().partitionKey())
                            == partition)
                    .toList();
            ledger.<Receipt>call(callback -> ledger.acquirerClient.submitBundle(
                    partition, new CertificateBundle(selected).encode(isCompact), callback));
        });
    }

    private List<TreeReceipt> readReceipts() {
        return readPages().stream().flatMap(page -> page.receipts().stream()).toList();
    }

    private List<SettlementFeedPage> readPages() {
        List<SettlementFeedPage> pages = new ArrayList<>();
        for (int partition = 0; partition < cursors.length; partition++) {
            do {
                pages.add(readPage(partition, member, KeyRange.ALL, cursors[partition]));
                cursors[partition] = pages.getLast().cursor();
            } while (pages.getLast().hasMore());
        }
        return pages;
    }

    private SettlementFeedPage readPage(int partition, PublicKey operator, KeyRange keys, long cursor) {
        return ledger.call(callback -> ledger.clientEnvironment
                .getNetwork()
                .call(
                        ledger.getPrimary(partition).getEndpoint(),
                        SettlementFeedMethods.READ_SETTLEMENT_FEED,
                        new SettlementFeedQuery(operator, keys, cursor),
                        TIMEOUT,
                        callback));
    }
}
