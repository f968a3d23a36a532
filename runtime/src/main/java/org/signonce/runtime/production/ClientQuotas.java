package org.signonce.runtime.production;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.Caller;

/** Separate limits for anonymous and authenticated callers, so that anonymous ones cannot lock the others out. Thread-safe. */
final class ClientQuotas {
    static final int MAX_ANONYMOUS_CONNECTIONS = 16_384;
    static final int MAX_CONNECTIONS_PER_ORGANIZATION = 1024;

    private final @Nullable String ownOrganization;
    private final RequestBudget anonymousBudget;
    private final RequestBudget authenticatedBudget;
    private final Map<@Nullable String, EvictionOrder<RequestBudget.Account>> accountsByOrganization = new HashMap<>();
    private final Map<Object, TimeShare> timeShares = new HashMap<>();

    ClientQuotas(@Nullable String ownOrganization, long budgetBytes) {
        this.ownOrganization = ownOrganization;
        this.anonymousBudget = new RequestBudget(budgetBytes);
        this.authenticatedBudget = new RequestBudget(budgetBytes);
    }

    /**
     * Returns the account of a new connection. At the limit of the caller's organization, it first evicts one,
     * because idle and half-open connections would otherwise lock new ones out.
     */
    synchronized RequestBudget.Account openAccount(Caller caller, Runnable onEvicted) {
        EvictionOrder<RequestBudget.Account> accounts = getAccounts(caller);
        int limit = caller.isAnonymous() ? MAX_ANONYMOUS_CONNECTIONS : MAX_CONNECTIONS_PER_ORGANIZATION;
        if (accounts.getSize() >= limit) {
            accounts.evictConnection().evict();
        }
        RequestBudget.Account account = caller.isAnonymous()
                ? anonymousBudget.openAccount(caller.getPartyKey(), false, onEvicted)
                : authenticatedBudget.openAccount(
                        caller.getPartyKey(), Objects.equals(ownOrganization, caller.organization()), onEvicted);
        accounts.addConnection(account, caller.addressPrefix(), account::getLastInputNanos);
        return account;
    }

    /** Requires that {@code caller} has a certificate. The share outlasts the connections of its organization. */
    synchronized TimeShare getTimeShare(Caller caller) {
        return timeShares.computeIfAbsent(caller.getPartyKey(), _ -> new TimeShare(System.nanoTime()));
    }

    synchronized void closeAccount(Caller caller, RequestBudget.Account account) {
        account.close();
        getAccounts(caller).removeConnection(account);
    }

    private EvictionOrder<RequestBudget.Account> getAccounts(Caller caller) {
        return accountsByOrganization.computeIfAbsent(caller.organization(), _ -> new EvictionOrder<>());
    }
}
