package org.signonce.runtime.production;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.Caller;

/** Separate limits for anonymous and authenticated callers, so that anonymous ones cannot lock the others out. Thread-safe. */
final class ClientQuotas {
    static final int MAX_ANONYMOUS_CONNECTIONS = 16_384;
    static final int MAX_CONNECTIONS_PER_ORGANIZATION = 1024;

    private final @Nullable String ownOrganization;
    private final RequestBudget anonymousBudget;
    private final RequestBudget authenticatedBudget;
    private final Map<@Nullable String, SequencedMap<RequestBudget.Account, Runnable>> evictionCallbacksByOrganization =
            new HashMap<>();

    ClientQuotas(@Nullable String ownOrganization, long budgetBytes) {
        this.ownOrganization = ownOrganization;
        this.anonymousBudget = new RequestBudget(budgetBytes);
        this.authenticatedBudget = new RequestBudget(budgetBytes);
    }

    /**
     * Returns the account of a new connection. At the limit of the caller's organization, it first evicts the connection
     * whose last input is oldest, because idle and half-open connections would otherwise lock new ones out.
     */
    synchronized RequestBudget.Account openAccount(Caller caller, Runnable onEvicted) {
        SequencedMap<RequestBudget.Account, Runnable> evictionCallbacks = getEvictionCallbacks(caller);
        int limit = caller.isAnonymous() ? MAX_ANONYMOUS_CONNECTIONS : MAX_CONNECTIONS_PER_ORGANIZATION;
        if (evictionCallbacks.size() >= limit) {
            Map.Entry<RequestBudget.Account, Runnable> oldest = evictionCallbacks.pollFirstEntry();
            oldest.getKey().close();
            oldest.getValue().run();
        }
        RequestBudget.Account account = caller.isAnonymous()
                ? anonymousBudget.openAccount(false)
                : authenticatedBudget.openAccount(Objects.equals(ownOrganization, caller.organization()));
        evictionCallbacks.put(account, onEvicted);
        return account;
    }

    /** Makes the connection of {@code account} the last one to be evicted. */
    synchronized void recordInput(Caller caller, RequestBudget.Account account) {
        var _ = getEvictionCallbacks(caller).get(account);
    }

    synchronized void closeAccount(Caller caller, RequestBudget.Account account) {
        account.close();
        getEvictionCallbacks(caller).remove(account);
    }

    private SequencedMap<RequestBudget.Account, Runnable> getEvictionCallbacks(Caller caller) {
        return evictionCallbacksByOrganization.computeIfAbsent(
                caller.organization(), _ -> new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true));
    }
}
