package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.signonce.runtime.rpc.Caller;

class RequestBudgetTest {
    private final RequestBudget budget = new RequestBudget(10L * RequestBudget.REQUEST_OVERHEAD_BYTES);

    @Test
    void shouldLeaveAnEqualShareAfterOneConnectionUsedTheBudget() {
        assertThat(reserveAll(budget.openAccount("beta", false, () -> {}))).isEqualTo(10);
        assertThat(reserveAll(budget.openAccount("beta", false, () -> {}))).isEqualTo(5);
    }

    @Test
    void shouldReturnTheReservationsOfAClosedConnectionOnce() {
        RequestBudget.Account account = budget.openAccount("beta", false, () -> {});
        reserveAll(account);
        account.close();
        account.free(0, 0);
        assertThat(reserveAll(budget.openAccount("beta", false, () -> {}))).isEqualTo(10);
    }

    @Test
    void shouldApplyOnlyTheConnectionLimitToATrustedConnection() {
        assertThat(reserveAll(budget.openAccount("beta", true, () -> {})))
                .isEqualTo(RequestBudget.MAX_CONNECTION_BYTES / RequestBudget.REQUEST_OVERHEAD_BYTES);
    }

    @Test
    void shouldServeAuthenticatedCallersWhenAnonymousOnesHaveUsedTheirQuota() {
        ClientQuotas quotas = new ClientQuotas("alpha", 10L * RequestBudget.REQUEST_OVERHEAD_BYTES);
        Caller anonymous = new Caller(null, null, 0);
        reserveAll(quotas.openAccount(anonymous, () -> {}));

        assertThat(reserveAll(quotas.openAccount(new Caller("beta", "gateway", 1), () -> {})))
                .isEqualTo(10);
    }

    @Test
    void shouldEvictOnlyTheAnonymousConnectionWithTheOldestInputAtTheAnonymousLimit() {
        ClientQuotas quotas = new ClientQuotas("alpha", 1L << 30);
        Caller anonymous = new Caller(null, null, 0);
        List<Integer> evictedIndexes = new ArrayList<>();
        quotas.openAccount(new Caller("beta", "gateway", 1), () -> evictedIndexes.add(-1));
        List<RequestBudget.Account> accounts = IntStream.range(0, ClientQuotas.MAX_ANONYMOUS_CONNECTIONS)
                .mapToObj(index -> quotas.openAccount(anonymous, () -> evictedIndexes.add(index)))
                .toList();
        accounts.get(0).recordInput();

        assertThat(quotas.openAccount(anonymous, () -> {}).tryReserve(0)).isTrue();
        assertThat(evictedIndexes).containsExactly(1);
        assertThat(accounts.get(1).tryReserve(0)).isFalse();

        quotas.closeAccount(anonymous, accounts.get(1));
        quotas.closeAccount(anonymous, accounts.get(2));
        quotas.openAccount(anonymous, () -> {});
        quotas.openAccount(anonymous, () -> {});
        assertThat(evictedIndexes).containsExactly(1, 3);
    }

    @Test
    void shouldEvictConnectionsOfTheAddressThatHasTheMost() {
        ClientQuotas quotas = new ClientQuotas("alpha", 1L << 30);
        List<Long> evictedAddresses = new ArrayList<>();

        for (int index = 0; index <= ClientQuotas.MAX_ANONYMOUS_CONNECTIONS; index++) {
            long address = index == 0 ? 1 : 2;
            quotas.openAccount(new Caller(null, null, index, address), () -> evictedAddresses.add(address));
        }

        assertThat(evictedAddresses).containsExactly(2L);
    }

    @Test
    void shouldBoundTheSharesOfConnectionsThatOpenOneAfterAnother() {
        long sharedBytes = 32 << 20;
        RequestBudget largeBudget = new RequestBudget(sharedBytes);
        var heldBytes = new AtomicLong();
        var openCount = new AtomicInteger();

        for (int count = 0; count < 4_000; count++) {
            long bodyBytes = sharedBytes / openCount.incrementAndGet() - RequestBudget.REQUEST_OVERHEAD_BYTES;
            RequestBudget.Account account = largeBudget.openAccount("beta", false, () -> {
                heldBytes.addAndGet(-bodyBytes);
                openCount.decrementAndGet();
            });

            assertThat(account.tryReserve(bodyBytes)).isTrue();
            assertThat(heldBytes.addAndGet(bodyBytes)).isLessThanOrEqualTo(2 * sharedBytes);
        }
    }

    @Test
    void shouldGiveAnOrganizationOneShareForAllItsConnections() {
        IntStream.range(0, 100).forEach(_ -> reserveAll(budget.openAccount("beta", false, () -> {})));

        assertThat(reserveAll(budget.openAccount("gamma", false, () -> {}))).isEqualTo(5);
    }

    @Test
    void shouldEvictFromThePartyThatHoldsTheMost() {
        List<String> evictedParties = new ArrayList<>();
        budget.openAccount("gamma", false, () -> evictedParties.add("gamma"))
                .charge(6L * RequestBudget.REQUEST_OVERHEAD_BYTES);
        for (int count = 0; count < 20; count++) {
            budget.openAccount("beta", false, () -> evictedParties.add("beta"))
                    .charge(RequestBudget.REQUEST_OVERHEAD_BYTES);
        }

        assertThat(evictedParties).hasSize(6).containsOnly("beta");
    }

    private static int reserveAll(RequestBudget.Account account) {
        int count = 0;
        while (account.tryReserve(0)) {
            count++;
        }
        return count;
    }
}
