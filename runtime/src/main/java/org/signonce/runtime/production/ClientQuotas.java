package org.signonce.runtime.production;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.Caller;

/** Separate limits for anonymous and authenticated callers, so that anonymous ones cannot lock the others out. */
final class ClientQuotas {
    static final int MAX_ANONYMOUS_CONNECTIONS = 16_384;
    static final int MAX_CONNECTIONS_PER_ORGANIZATION = 1024;

    private final @Nullable String ownOrganization;
    private final RequestBudget anonymousBudget;
    private final RequestBudget authenticatedBudget;
    private final Map<@Nullable String, Integer> connectionCounts = new HashMap<>();

    ClientQuotas(@Nullable String ownOrganization, long budgetBytes) {
        this.ownOrganization = ownOrganization;
        this.anonymousBudget = new RequestBudget(budgetBytes);
        this.authenticatedBudget = new RequestBudget(budgetBytes);
    }

    /** Returns the account of a new connection, or null if the caller's organization has too many. */
    RequestBudget.@Nullable Account openAccount(Caller caller) {
        int limit = caller.isAnonymous() ? MAX_ANONYMOUS_CONNECTIONS : MAX_CONNECTIONS_PER_ORGANIZATION;
        if (connectionCounts.getOrDefault(caller.organization(), 0) >= limit) {
            return null;
        }
        connectionCounts.merge(caller.organization(), 1, Integer::sum);
        return caller.isAnonymous()
                ? anonymousBudget.openAccount(false)
                : authenticatedBudget.openAccount(Objects.equals(ownOrganization, caller.organization()));
    }

    /** Must be called once for each opened account. */
    void closeAccount(Caller caller, RequestBudget.Account account) {
        account.close();
        connectionCounts.merge(caller.organization(), -1, Integer::sum);
    }
}
