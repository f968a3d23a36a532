package org.signonce.runtime.production;

import org.jspecify.annotations.Nullable;

/** The memory that servers can make the outgoing connections of one environment hold. Thread-safe. */
final class ServerQuotas {
    private final @Nullable String ownOrganization;
    private final RequestBudget budget;

    ServerQuotas(@Nullable String ownOrganization, long budgetBytes) {
        this.ownOrganization = ownOrganization;
        this.budget = new RequestBudget(budgetBytes);
    }

    /** Returns the account of a new socket to a server of {@code organization}. */
    RequestBudget.Account openAccount(String organization, Runnable onEvicted) {
        return budget.openAccount(organization, organization.equals(ownOrganization), onEvicted);
    }
}
