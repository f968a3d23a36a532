package org.signonce.testkit.load;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.ed25519.VariableTimeSigner;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SignatureSupport;
import org.signonce.protocol.crypto.SigningKey;

/**
 * The keys of wallets whose partition keys lie in one range, at 44 bytes per wallet. Private keys are derived from one
 * secret on demand. Immutable.
 */
public final class WalletKeys {
    private static final Domain DOMAIN = new Domain("bench/wallet");
    private static final int MAX_CHUNK_SIZE = 65_536;
    private static final int MAX_COUNT = Integer.MAX_VALUE / Hash.BYTES;

    private static final ThreadLocal<VariableTimeSigner> SIGNER =
            ThreadLocal.withInitial(() -> new VariableTimeSigner());

    private record Candidate(int number, PublicKey publicKey, long partitionKey) {}

    private final NetworkId networkId;
    private final Hash secret;
    private final int[] candidateNumbers;
    private final long[] partitionKeys;
    private final byte[] publicKeys;

    /** Generates keys on all cores and keeps the first {@code count} that fall in {@code range}. */
    public WalletKeys(NetworkId networkId, Hash secret, KeyRange range, int count) {
        if (count < 1 || count > MAX_COUNT) {
            throw new IllegalArgumentException("a worker needs 1 to %d wallets, got %d".formatted(MAX_COUNT, count));
        }
        this.networkId = networkId;
        this.secret = secret;
        this.candidateNumbers = new int[count];
        this.partitionKeys = new long[count];
        this.publicKeys = new byte[count * Hash.BYTES];
        int chunkSize = Math.clamp(count, 64, MAX_CHUNK_SIZE);
        int walletIndex = 0;
        for (int firstNumber = 0; walletIndex < count; firstNumber += chunkSize) {
            List<Candidate> candidates = IntStream.range(firstNumber, Math.addExact(firstNumber, chunkSize))
                    .parallel()
                    .mapToObj(number -> createCandidate(number, range))
                    .filter(Objects::nonNull)
                    .toList();
            for (Candidate candidate : candidates.subList(0, Math.min(candidates.size(), count - walletIndex))) {
                candidateNumbers[walletIndex] = candidate.number();
                partitionKeys[walletIndex] = candidate.partitionKey();
                candidate.publicKey().point().copyTo(publicKeys, walletIndex * Hash.BYTES);
                walletIndex++;
            }
        }
    }

    public int getCount() {
        return candidateNumbers.length;
    }

    public PublicKey getPublicKey(int walletIndex) {
        return new PublicKey(Hash.fromBytes(publicKeys, walletIndex * Hash.BYTES));
    }

    public int getCommitteeId(int walletIndex) {
        return PartitionKey.getCommitteeId(partitionKeys[walletIndex]);
    }

    long getKeyHash(int walletIndex) {
        return PartitionKey.getKeyHash(partitionKeys[walletIndex]);
    }

    public SigningKey deriveSigningKey(int walletIndex) {
        return deriveCandidateKey(candidateNumbers[walletIndex]);
    }

    /** Signs several times faster than a key from {@link #deriveSigningKey}, but not in constant time nor deterministically. */
    public Signature signDigest(int walletIndex, Hash digest) {
        if (!SignatureSupport.requestVectorCode(1)) {
            return deriveSigningKey(walletIndex).sign(digest);
        }
        VariableTimeSigner.Result result = SIGNER.get()
                .sign(
                        deriveSeed(candidateNumbers[walletIndex]),
                        Hash.fromBytes(publicKeys, walletIndex * Hash.BYTES),
                        digest);
        return new Signature(Hash.copyOf(result.commitment()), Hash.copyOf(result.scalar()));
    }

    /** Divides the wallets into {@code groupCount} groups of equal size, each with partition keys of the whole range. */
    List<int[]> divideEvenly(int groupCount) {
        // Consecutive wallets cycle through the committees, so each group takes a block of them.
        return IntStream.range(0, groupCount)
                .mapToObj(group -> IntStream.range((int) ((long) getCount() * group / groupCount), (int)
                                ((long) getCount() * (group + 1) / groupCount))
                        .toArray())
                .toList();
    }

    /** Divides the wallets into {@code groupCount} groups of equal size with contiguous partition keys. */
    List<int[]> divideByPartitionKey(int groupCount) {
        long[] sortedKeys = partitionKeys.clone();
        Arrays.parallelSort(sortedKeys);
        return IntStream.range(0, groupCount)
                .mapToObj(group -> {
                    long start = sortedKeys[(int) ((long) getCount() * group / groupCount)];
                    int endIndex = (int) ((long) getCount() * (group + 1) / groupCount);
                    long end = endIndex == getCount() ? Long.MAX_VALUE : sortedKeys[endIndex];
                    return IntStream.range(0, getCount())
                            .filter(index -> partitionKeys[index] >= start && partitionKeys[index] < end)
                            .toArray();
                })
                .toList();
    }

    private @Nullable Candidate createCandidate(int number, KeyRange range) {
        int firstCommitteeId = PartitionKey.getCommitteeId(range.start());
        int committeeCount = PartitionKey.getCommitteeId(range.end() - 1) - firstCommitteeId + 1;
        PublicKey publicKey = deriveCandidateKey(number).getPublicKey();
        long partitionKey = PartitionKey.compute(networkId, firstCommitteeId + number % committeeCount, publicKey);
        return range.contains(partitionKey) ? new Candidate(number, publicKey, partitionKey) : null;
    }

    private SigningKey deriveCandidateKey(int number) {
        return SigningKey.fromSeed(deriveSeed(number).encode());
    }

    private Hash deriveSeed(int number) {
        return networkId.hash(DOMAIN, secret, new Hash(0, 0, 0, number));
    }
}
