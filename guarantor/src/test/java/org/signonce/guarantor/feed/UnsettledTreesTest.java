package org.signonce.guarantor.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.guarantor.store.SpentPrefix;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.ledger.TreeReceipt;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class UnsettledTreesTest {
    private static final long MAX_BYTES = 100_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final UnsettledTrees trees = new UnsettledTrees(MAX_BYTES);

    private record Signed(VoteTree tree, List<SpendRecord> leaves) {
        TreeReceipt createFullReceipt() {
            BitSet all = new BitSet();
            all.set(0, leaves.size());
            return TreeReceipt.of(tree, all);
        }
    }

    @Test
    void returnsTheInputsOfEachNamedLeafOnce() {
        for (int leafCount = 1; leafCount < 140; leafCount++) {
            Signed signed = signTree(leafCount, 0);
            BitSet reported = new BitSet();
            for (int percent : new int[] {0, 10, 50, 95, 100}) {
                BitSet named = new BitSet();
                IntStream.range(0, leafCount).forEach(leaf -> named.set(leaf, random.nextInt(100) < percent));
                List<SpentPrefix> expected = named.stream()
                        .filter(leaf -> !reported.get(leaf))
                        .mapToObj(signed.leaves::get)
                        .flatMap(leaf -> leaf.ranges().stream())
                        .map(range -> new SpentPrefix(range.lock(), range.end()))
                        .toList();

                assertThat(trees.applyReceipt(TreeReceipt.of(signed.tree, named), 0))
                        .isEqualTo(expected);
                reported.or(named);
            }
            assertThat(trees.getHeapBytes()).isZero();
        }
    }

    @Test
    void staysWithinATreeForArbitraryLeafSets() {
        for (int round = 0; round < 1000; round++) {
            byte[] leafSet = new byte[random.nextInt(20)];
            random.nextBytes(leafSet);
            int leafCount = random.nextInt(1, 40);
            assertThat(VoteTree.decodeLeafSet(leafSet, leafCount).length()).isLessThanOrEqualTo(leafCount);
        }
    }

    @Test
    void forgetsAPartlySettledTreeSoonAndAnotherAfterTheMaximumAge() {
        Signed partlySettled = signTree(2, 0);
        Signed late = signTree(2, 0);
        signTree(2, 0);
        trees.applyReceipt(TreeReceipt.of(partlySettled.tree, BitSet.valueOf(new long[] {1})), 0);

        trees.removeExpired(UnsettledTrees.MAX_PARTLY_SETTLED_MILLIS);
        assertThat(trees.applyReceipt(partlySettled.createFullReceipt(), 0)).isEmpty();
        trees.removeExpired(UnsettledTrees.MAX_AGE_MILLIS - 1);
        assertThat(trees.applyReceipt(late.createFullReceipt(), 0)).isNotEmpty();
        trees.removeExpired(UnsettledTrees.MAX_AGE_MILLIS);
        assertThat(trees.getHeapBytes()).isZero();
    }

    @Test
    void forgetsTheOldestTreesBeyondItsSize() {
        List<Signed> signed = Stream.generate(() -> signTree(50, 0)).limit(100).toList();

        assertThat(trees.getHeapBytes()).isBetween(MAX_BYTES * 9 / 10, MAX_BYTES);
        assertThat(trees.applyReceipt(signed.getFirst().createFullReceipt(), 0)).isEmpty();
        assertThat(trees.applyReceipt(signed.getLast().createFullReceipt(), 0)).isNotEmpty();
    }

    private Signed signTree(int leafCount, long nowMillis) {
        List<SpendRecord> leaves = Stream.generate(() -> new SpendRecord(
                        Hash.createRandom(random),
                        Stream.generate(this::createRange)
                                .limit(random.nextInt(1, 4))
                                .toList()))
                .limit(leafCount)
                .toList();
        VoteTree tree = VoteTree.build(
                new NetworkId(Hash.ZERO),
                leaves.stream().map(SpendRecord::spendId).toList());
        trees.addTree(TreeReceipt.TreeId.of(tree.getRoot()), leaves, nowMillis);
        return new Signed(tree, leaves);
    }

    private SpendRecord.Range createRange() {
        var lock = new LockKey(random.nextInt(1 << 30), random.nextLong(), random.nextLong());
        return new SpendRecord.Range(lock, 1, random.nextInt(100), random.nextInt(100, 200));
    }
}
