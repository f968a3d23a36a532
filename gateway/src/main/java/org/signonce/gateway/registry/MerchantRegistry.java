package org.signonce.gateway.registry;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.registry.GroupState.MerchantRecord;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/**
 * The merchants that are known to have registered this acquirer's reversal key. A gateway takes payments only for them,
 * because it could not reverse a failed tap of any other. It learns them from the ledger's list and from its peers, so the
 * ledger is on the payment path only for a merchant that is not known to be registered. See journal/decisions/group-state.md.
 *
 * <p>Outdated knowledge is safe: an account never changes its acquirer, and a revocation only delays reversals.
 */
public final class MerchantRegistry {
    /** The ledger's list may be truncated, so each active merchant is also looked up this often. */
    private static final long REFRESH_MILLIS = 600_000;

    private static final long RETRY_MILLIS = 1_000;
    private static final int MAX_LOOKUPS = 64;

    /** Anyone can add accounts to the list, so it leaves capacity for the merchants that present a credential. */
    private static final int MAX_LISTED_MERCHANTS = 100_000;

    private final Environment environment;
    private final LedgerClient ledger;
    private final Supplier<PublicKey> reversalKey;
    private final MerchantListPoller listPoller;
    private final Map<PublicKey, Merchant> merchantsByKey = new LinkedHashMap<>();
    private final Map<PublicKey, Long> maxAmountsByMerchant = new HashMap<>();
    private final ArrayDeque<Merchant> unsentLookups = new ArrayDeque<>();
    private Runnable changeListener = () -> {};
    private boolean isNotificationScheduled;
    private int lookupCount;

    /** The result of a lookup. */
    public enum Registration {
        REGISTERED,
        UNREGISTERED,
        /** The ledger did not answer, and nothing is known of the merchant. */
        UNKNOWN
    }

    private final class Merchant {
        final PublicKey key;
        final Map<Consumer<Registration>, Cancellable> timersByCallback = new LinkedHashMap<>();

        /** See {@link MerchantRecord#changeCount}. */
        long changeCount;

        /** This gateway's key when the ledger last showed another one for the merchant. Peers may have that one, so it is not shared. */
        @Nullable
        PublicKey refusedKey;

        boolean isLookupPending;
        boolean hasLedgerAnswered;
        long nextLookupMillis = Long.MIN_VALUE;

        Merchant(PublicKey key) {
            this.key = key;
        }

        boolean isRegistered() {
            return isRegisteredInGroup() && (refusedKey == null || !refusedKey.equals(reversalKey.get()));
        }

        boolean isRegisteredInGroup() {
            return changeCount % 2 == 1;
        }

        Registration getRegistration() {
            if (isRegistered()) {
                return Registration.REGISTERED;
            }
            return changeCount > 0 || hasLedgerAnswered ? Registration.UNREGISTERED : Registration.UNKNOWN;
        }
    }

    /** {@code ledger} must make one attempt per call. */
    public MerchantRegistry(
            Environment environment, NetworkDirectory directory, LedgerClient ledger, Supplier<PublicKey> reversalKey) {
        this.environment = environment;
        this.ledger = ledger;
        this.reversalKey = reversalKey;
        this.listPoller = new MerchantListPoller(
                environment, directory, ledger, reversalKey, MAX_LISTED_MERCHANTS, this::compareWithList);
    }

    public void start() {
        listPoller.startPolling();
    }

    /** Returns whether {@code merchant} is known to be registered, and asks the ledger again if that is due. */
    public boolean isRegistered(PublicKey merchant, long nowMillis) {
        Merchant known = merchantsByKey.get(merchant);
        if ((known == null || known.changeCount == 0) && listPoller.isListed(merchant)) {
            known = merchantsByKey.computeIfAbsent(merchant, Merchant::new);
            raiseChangeCount(known, 1);
        }
        if (known == null || !known.isRegistered()) {
            return false;
        }
        if (nowMillis >= known.nextLookupMillis) {
            queueLookup(known);
        }
        return true;
    }

    /**
     * Asks the ledger about an authenticated merchant. Concurrent lookups share one query. After {@code timeout} the
     * result is {@code UNKNOWN}.
     */
    public void fetchRegistration(PublicKey merchant, Duration timeout, Consumer<Registration> callback) {
        Merchant known = merchantsByKey.computeIfAbsent(merchant, Merchant::new);
        known.timersByCallback.put(callback, environment.schedule(timeout, () -> {
            known.timersByCallback.remove(callback);
            callback.accept(Registration.UNKNOWN);
        }));
        queueLookup(known);
    }

    /** Asks the ledger about an authenticated merchant for which it refused this acquirer's key. */
    public void refreshRegistration(PublicKey merchant) {
        queueLookup(merchantsByKey.computeIfAbsent(merchant, Merchant::new));
    }

    /** Returns whether {@code spend} is larger than the acquirer allows for its payee. */
    public boolean exceedsMaxAmount(Spend spend) {
        Long maxAmount = maxAmountsByMerchant.get(spend.payee().key());
        return maxAmount != null && spend.amount() > maxAmount;
    }

    void setMaxAmount(PublicKey merchant, long maxAmount) {
        maxAmountsByMerchant.put(merchant, maxAmount);
    }

    public int countRegisteredMerchants() {
        return listRegisteredMerchants().size();
    }

    List<PublicKey> listRegisteredMerchants() {
        return merchantsByKey.values().stream()
                .filter(Merchant::isRegistered)
                .map(merchant -> merchant.key)
                .toList();
    }

    public void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    public List<MerchantRecord> exportRecords() {
        return merchantsByKey.values().stream()
                .filter(merchant -> merchant.changeCount > 0)
                .limit(GroupState.MAX_MERCHANTS)
                .map(merchant -> new MerchantRecord(merchant.key, merchant.changeCount))
                .toList();
    }

    public void mergeRecords(List<MerchantRecord> records) {
        for (MerchantRecord record : records) {
            raiseChangeCount(merchantsByKey.computeIfAbsent(record.merchant(), Merchant::new), record.changeCount());
        }
    }

    /** The list may be a batch older than a lookup, so only a lookup reverts what is known. */
    private void compareWithList(Set<PublicKey> listed, boolean isComplete) {
        for (PublicKey key : listed) {
            if (merchantsByKey.size() < MAX_LISTED_MERCHANTS || merchantsByKey.containsKey(key)) {
                raiseChangeCount(merchantsByKey.computeIfAbsent(key, Merchant::new), 1);
            }
        }
        for (Merchant merchant : merchantsByKey.values()) {
            if (merchant.isRegistered()
                    ? isComplete && !listed.contains(merchant.key)
                    : listed.contains(merchant.key)) {
                queueLookup(merchant);
            }
        }
    }

    private void raiseChangeCount(Merchant merchant, long changeCount) {
        if (changeCount > merchant.changeCount) {
            merchant.changeCount = changeCount;
            scheduleNotification();
        }
    }

    /** The listener stores and sends all merchants. A change that a crash loses meanwhile is read from the ledger again. */
    private void scheduleNotification() {
        if (!isNotificationScheduled) {
            isNotificationScheduled = true;
            environment.schedule(MerchantListPoller.getPacingDelay(merchantsByKey.size()), () -> {
                isNotificationScheduled = false;
                changeListener.run();
            });
        }
    }

    private void queueLookup(Merchant merchant) {
        if (!merchant.isLookupPending) {
            merchant.isLookupPending = true;
            // Payments that wait go before lookups in the background.
            if (merchant.timersByCallback.isEmpty()) {
                unsentLookups.addLast(merchant);
            } else {
                unsentLookups.addFirst(merchant);
            }
            sendLookups();
        }
    }

    private void sendLookups() {
        while (lookupCount < MAX_LOOKUPS && !unsentLookups.isEmpty()) {
            Merchant merchant = unsentLookups.removeFirst();
            lookupCount++;
            ledger.getAccount(merchant.key, result -> finishLookup(merchant, result));
        }
    }

    private void finishLookup(Merchant merchant, CallResult<AccountStatus> result) {
        lookupCount--;
        merchant.isLookupPending = false;
        long delayMillis = RETRY_MILLIS;
        // A private ledger shows an acquirer only the accounts that have chosen it.
        boolean isForeign =
                result instanceof CallResult.Failure<AccountStatus> failure && failure.code() == ErrorCode.FORBIDDEN;
        if (isForeign || result instanceof CallResult.Success<AccountStatus>) {
            merchant.hasLedgerAnswered = true;
            PublicKey key = isForeign ? null : result.getOrThrow().reversalKey();
            // After a rotation, the account shows the new key before this gateway has it.
            boolean isRegistered = key != null && (key.equals(reversalKey.get()) || listPoller.isListed(merchant.key));
            boolean hasOtherKey = !isRegistered && (isForeign || key != null);
            merchant.refusedKey = hasOtherKey && merchant.isRegisteredInGroup() ? reversalKey.get() : null;
            if (!hasOtherKey && isRegistered != merchant.isRegisteredInGroup()) {
                raiseChangeCount(merchant, merchant.changeCount + 1);
            }
            delayMillis = environment.getRandom().nextLong(REFRESH_MILLIS / 2, REFRESH_MILLIS);
        }
        merchant.nextLookupMillis = environment.getMonotonicMillis() + delayMillis;
        List<Consumer<Registration>> callbacks = List.copyOf(merchant.timersByCallback.keySet());
        merchant.timersByCallback.values().forEach(Cancellable::cancel);
        merchant.timersByCallback.clear();
        callbacks.forEach(callback -> callback.accept(merchant.getRegistration()));
        sendLookups();
    }
}
