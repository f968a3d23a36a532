package org.signonce.gateway.registry;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.ledger.ReversalKeyPage;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/** Follows the ledger's list of the accounts that are bound to one acquirer. */
final class MerchantListPoller {
    private static final long MIN_POLL_INTERVAL_MILLIS = 250;
    private static final long MAX_POLL_INTERVAL_MILLIS = 2_000;
    private static final int ACCOUNTS_PER_MILLISECOND = 4;
    private static final Domain FINGERPRINT_DOMAIN = new Domain("gateway/listed-account");

    private final Environment environment;
    private final LedgerClient ledger;
    private final Supplier<PublicKey> reversalKey;
    private final int maxAccountCount;
    private final int partitionCount;
    private final Duration pollInterval;
    private final Listener listener;
    private final NetworkId networkId;
    private Set<PublicKey> accounts = Set.of();

    /** The accounts beyond {@link #maxAccountCount}, in a twentieth of the memory that the ledger needs for them. */
    private LongSet excessFingerprints = LongSet.of();

    private @Nullable Hash salt;
    private long checksum;
    private long reportedHeight = -1;
    private int partition;

    /** Receives the list when it has changed, and once for each batch. */
    @FunctionalInterface
    interface Listener {
        /** {@code isComplete} is false if the list was cut at its limit. */
        void onList(Set<PublicKey> accounts, boolean isComplete);
    }

    MerchantListPoller(
            Environment environment,
            NetworkDirectory directory,
            LedgerClient ledger,
            Supplier<PublicKey> reversalKey,
            int maxAccountCount,
            Listener listener) {
        this.environment = environment;
        this.ledger = ledger;
        this.reversalKey = reversalKey;
        this.maxAccountCount = maxAccountCount;
        this.partitionCount = directory.ledgerPartitions().size();
        this.pollInterval = Duration.ofMillis(Math.clamp(
                directory.parameters().batchIntervalMillis() / 4, MIN_POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS));
        this.listener = listener;
        this.networkId = directory.parameters().networkId();
        this.partition = environment.getRandom().nextInt(partitionCount);
    }

    boolean isListed(PublicKey account) {
        return accounts.contains(account)
                || (!excessFingerprints.isEmpty() && excessFingerprints.contains(computeFingerprint(account)));
    }

    void startPolling() {
        requestPage(null, 0, page -> {
            if (page.checksum() == checksum) {
                finishPoll(page, page.sealedHeight() != reportedHeight);
            } else {
                readAccounts(page, null, new LinkedHashSet<>(), new LongOpenHashSet());
            }
        });
    }

    /** If the list changes meanwhile, the checksum of {@code firstPage} makes the next poll read it again. */
    private void readAccounts(
            ReversalKeyPage firstPage,
            @Nullable PublicKey previousAccount,
            Set<PublicKey> collected,
            LongSet fingerprints) {
        requestPage(previousAccount, ReversalKeyQuery.MAX_LIMIT, page -> {
            for (PublicKey account : page.accounts()) {
                if (collected.size() < maxAccountCount) {
                    collected.add(account);
                } else {
                    fingerprints.add(computeFingerprint(account));
                }
            }
            if (page.accounts().size() == ReversalKeyQuery.MAX_LIMIT) {
                readAccounts(firstPage, page.accounts().getLast(), collected, fingerprints);
            } else {
                accounts = collected;
                excessFingerprints = fingerprints;
                checksum = firstPage.checksum();
                finishPoll(firstPage, true);
            }
        });
    }

    private long computeFingerprint(PublicKey account) {
        if (salt == null) {
            salt = Hash.createRandom(environment.getRandom());
        }
        return networkId.hash(FINGERPRINT_DOMAIN, salt, account.point()).word0();
    }

    private void finishPoll(ReversalKeyPage page, boolean isReportDue) {
        if (isReportDue) {
            reportedHeight = page.sealedHeight();
            listener.onList(accounts, accounts.size() < maxAccountCount);
        }
        Duration delay =
                isReportDue ? Collections.max(List.of(pollInterval, getPacingDelay(accounts.size()))) : pollInterval;
        environment.schedule(delay, this::startPolling);
    }

    /**
     * Returns the least time between two passes over {@code accountCount} accounts. Anyone can register the reversal key
     * for accounts of their own, so such passes must stay a small share of the event loop's time.
     */
    static Duration getPacingDelay(int accountCount) {
        return Duration.ofMillis(accountCount / ACCOUNTS_PER_MILLISECOND);
    }

    private void requestPage(@Nullable PublicKey previousAccount, int limit, Consumer<ReversalKeyPage> onPage) {
        ledger.getReversalKeyAccounts(
                partition, new ReversalKeyQuery(reversalKey.get(), previousAccount, limit), result -> {
                    if (result instanceof CallResult.Success<ReversalKeyPage>(ReversalKeyPage page)) {
                        onPage.accept(page);
                    } else {
                        partition = (partition + 1) % partitionCount;
                        environment.schedule(pollInterval, this::startPolling);
                    }
                });
    }
}
