package org.signonce.testkit.load;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.signonce.ed25519.VariableTimeSigner;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SignatureSupport;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * The keys of wallets that are spread over all partition keys, at 40 bytes per wallet. Private keys are derived from one
 * secret on demand. Immutable.
 */
public final class WalletKeys {
    private static final Domain DOMAIN = new Domain("bench/wallet");
    private static final int CHUNK_SIZE = 1_024;
    private static final int MAX_COUNT = Integer.MAX_VALUE / Hash.BYTES;

    private static final ThreadLocal<VariableTimeSigner> SIGNER =
            ThreadLocal.withInitial(() -> new VariableTimeSigner());

    private final NetworkId networkId;
    private final Hash secret;

    private final long[] partitionKeys;
    private final byte[] publicKeys;

    /** Generates keys on all cores. Consecutive wallets cycle through the first {@code committeeCount} committees. */
    public WalletKeys(NetworkId networkId, Hash secret, int committeeCount, int count) {
        if (count < 1 || count > MAX_COUNT) {
            throw new IllegalArgumentException("a worker needs 1 to %d wallets, got %d".formatted(MAX_COUNT, count));
        }
        this.networkId = networkId;
        this.secret = secret;

        this.partitionKeys = new long[count];
        this.publicKeys = new byte[count * Hash.BYTES];
        IntStream.range(0, Math.ceilDiv(count, CHUNK_SIZE)).parallel().forEach(chunkIndex -> {
            int walletIndex = chunkIndex * CHUNK_SIZE;
            for (PublicKey key : derivePublicKeys(walletIndex, Math.min(count, walletIndex + CHUNK_SIZE))) {
                partitionKeys[walletIndex] = PartitionKey.compute(networkId, walletIndex % committeeCount, key);
                key.point().copyTo(publicKeys, walletIndex++ * Hash.BYTES);
            }
        });
    }

    /** The keys depend on no seed, so no two workers share one, and a repeated run never meets its own earlier state. */
    public static WalletKeys generate(NetworkDirectory directory, int count) {
        return new WalletKeys(
                directory.parameters().networkId(),
                Hash.createRandom(new SecureRandom()),
                directory.committees().size(),
                count);
    }

    public int getCount() {
        return partitionKeys.length;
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
        return SigningKey.fromSeed(deriveSeed(walletIndex).encode());
    }

    /** Signs several times faster than a key from {@link #deriveSigningKey}, but not in constant time nor deterministically. */
    public Signature signDigest(int walletIndex, Hash digest) {
        if (!SignatureSupport.requestVectorCode(1)) {
            return deriveSigningKey(walletIndex).sign(digest);
        }
        VariableTimeSigner.Result result = SIGNER.get()
                .sign(deriveSeed(walletIndex), Hash.fromBytes(publicKeys, walletIndex * Hash.BYTES), digest);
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

    private List<PublicKey> derivePublicKeys(int startIndex, int endIndex) {
        if (!SignatureSupport.requestVectorCode(endIndex - startIndex)) {
            return IntStream.range(startIndex, endIndex)
                    .mapToObj(index -> deriveSigningKey(index).getPublicKey())
                    .toList();
        }
        List<Hash> seeds =
                IntStream.range(startIndex, endIndex).mapToObj(this::deriveSeed).toList();
        return SIGNER.get().derivePublicKeys(seeds).stream()
                .map(point -> new PublicKey(Hash.copyOf(point)))
                .toList();
    }

    private Hash deriveSeed(int walletIndex) {
        return networkId.hash(DOMAIN, secret, new Hash(0, 0, 0, walletIndex));
    }
}
