package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.signonce.runtime.rpc.Caller;

class RequestBudgetTest {
    private final RequestBudget budget = new RequestBudget(10L * RequestBudget.REQUEST_OVERHEAD_BYTES);

    @Test
    void shouldLeaveAnEqualShareAfterOneConnectionUsedTheBudget() {
        assertThat(reserveAll(budget.openAccount(false))).isEqualTo(10);
        assertThat(reserveAll(budget.openAccount(false))).isEqualTo(5);
    }

    @Test
    void shouldReturnTheReservationsOfAClosedConnectionOnce() {
        RequestBudget.Account account = budget.openAccount(false);
        reserveAll(account);
        account.close();
        account.release(0);
        assertThat(reserveAll(budget.openAccount(false))).isEqualTo(10);
    }

    @Test
    void shouldApplyOnlyTheConnectionLimitToATrustedConnection() {
        assertThat(reserveAll(budget.openAccount(true)))
                .isEqualTo(RequestBudget.MAX_CONNECTION_BYTES / RequestBudget.REQUEST_OVERHEAD_BYTES);
    }

    @Test
    void shouldServeAuthenticatedCallersWhenAnonymousOnesHaveUsedTheirQuota() {
        ClientQuotas quotas = new ClientQuotas("alpha", 10L * RequestBudget.REQUEST_OVERHEAD_BYTES);
        Caller anonymous = new Caller(null, null, 0);
        RequestBudget.Account first = quotas.openAccount(anonymous);
        reserveAll(first);
        for (int count = 1; count < ClientQuotas.MAX_ANONYMOUS_CONNECTIONS; count++) {
            assertThat(quotas.openAccount(anonymous)).isNotNull();
        }
        assertThat(quotas.openAccount(anonymous)).isNull();
        assertThat(reserveAll(quotas.openAccount(new Caller("beta", "gateway", 1))))
                .isEqualTo(10);
        quotas.closeAccount(anonymous, first);
        assertThat(quotas.openAccount(anonymous)).isNotNull();
    }

    private static int reserveAll(RequestBudget.Account account) {
        int count = 0;
        while (account.tryReserve(0)) {
            count++;
        }
        return count;
    }
}
