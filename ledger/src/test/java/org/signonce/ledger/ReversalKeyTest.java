package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.ReversalKeyPage;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

class ReversalKeyTest {
    private static final int WINDOW_BATCHES = SimulatedLedger.REVERSAL_WINDOW_BATCHES;

    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchant = ledger.keys.createKey();
    private final SigningKey oldKey = ledger.keys.createKey();
    private final SigningKey newKey = ledger.keys.createKey();
    private final SigningKey identityKey = ledger.keys.createKey();
    private final OwnedLock lock = ledger.fundLock(5000);

    @Test
    void accountKeepsItsFirstAcquirer() {
        List<Decision> decisions = submitTogether(
                signOperation(new Operation.RegisterReversalKey(oldKey.getPublicKey()), merchant),
                signOperation(new Operation.RegisterReversalKey(newKey.getPublicKey()), merchant));
        restartFromSnapshots();

        assertThat(decisions)
                .extracting(Decision::outcome)
                .containsExactly(Outcome.APPLIED, Outcome.ALREADY_REGISTERED);
        assertThat(tryRegister(merchant, newKey)).isEqualTo(Outcome.ALREADY_REGISTERED);
        assertThat(tryRegister(merchant, oldKey)).isEqualTo(Outcome.APPLIED);
        assertThat(reverse(ledger.createSpend(lock, 0, 1, merchant), newKey)).isEqualTo(Outcome.UNAUTHORIZED);
        revoke(oldKey);
        assertThat(tryRegister(merchant, newKey)).isEqualTo(Outcome.ALREADY_REGISTERED);
    }

    @Test
    void formerAcquirerCannotReverseAPaymentToTheNewAccount() {
        SigningKey newAccount = ledger.keys.createKey();
        register(merchant, oldKey);
        register(newAccount, newKey);
        SignedSpend tap = ledger.createSpend(lock, 0, 900, newAccount);

        assertThat(reverse(tap, oldKey)).isEqualTo(Outcome.UNAUTHORIZED);
        ledger.awaitConfirmed(ledger.submit(ledger.certify(tap)).height());
        assertThat(ledger.getBalance(newAccount)).isEqualTo(900);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void reserveLastsFromTheRevocationUntilOneWindowAfterTheRotation(int partition) {
        SigningKey account = createKeyInPartition(partition);
        registerAcquirer();
        register(account, oldKey);
        register(merchant, ledger.keys.createKey());
        SignedSpend failedTap = ledger.createSpend(lock, 0, 700, account);
        Stream.of(failedTap, ledger.createSpend(lock, 700, 50, account), ledger.createSpend(lock, 750, 9, merchant))
                .map(ledger::certify)
                .forEach(ledger::submit);
        revoke(oldKey);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 3 * WINDOW_BATCHES);
        restartFromSnapshots();

        assertThat(reverse(failedTap, oldKey)).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(ledger.submit(new Operation.Transfer(merchant.getPublicKey(), 1), account)
                        .outcome())
                .isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        assertThat(ledger.getAccountDetails(merchant).getAvailableAmount()).isEqualTo(9);

        long endHeight = ledger.apply(createRotation(oldKey, newKey), identityKey) + WINDOW_BATCHES;
        ledger.awaitConfirmed(endHeight - 1);
        assertThat(ledger.getAccountDetails(account).getAvailableAmount()).isZero();
        assertThat(getPage(partition, null, 8).accounts()).containsExactly(account.getPublicKey());
        assertThat(reverse(failedTap, newKey)).isEqualTo(Outcome.REFUND_DUE);
        assertThat(ledger.getSpendDetails(failedTap.spend()).refunds().inTransitAmount())
                .isEqualTo(700);
        ledger.awaitConfirmed(endHeight);
        assertThat(ledger.getAccountDetails(account).getAvailableAmount()).isEqualTo(50);
        ledger.awaitConfirmed(endHeight + 1);
        assertThat(ledger.getBalance(lock.ownerKey())).isEqualTo(700);
        assertThat(getPage(partition, null, 8).accounts()).isEmpty();
    }

    @Test
    void onlyTheIdentityKeyRotatesAndOnlyToAnUnusedKey() {
        SigningKey otherKey = ledger.keys.createKey();
        register(merchant, oldKey);
        register(ledger.keys.createKey(), otherKey);
        var takeover = new Operation.RegisterAcquirer(otherKey.getPublicKey(), oldKey.getPublicKey());
        assertThat(ledger.submit(takeover, oldKey).outcome()).isEqualTo(Outcome.UNAUTHORIZED);
        registerAcquirer();
        registerAcquirer();

        assertThat(Stream.of(
                                takeover,
                                new Operation.RegisterAcquirer(identityKey.getPublicKey(), otherKey.getPublicKey()))
                        .map(operation ->
                                ledger.submit(operation, ledger.keys.issuerKey).outcome()))
                .containsOnly(Outcome.ALREADY_REGISTERED);
        assertThat(Stream.of(oldKey, merchant, ledger.keys.issuerKey)
                        .map(signer -> ledger.submit(createRotation(oldKey, newKey), signer)
                                .outcome()))
                .containsOnly(Outcome.UNAUTHORIZED);
        assertThat(Stream.of(otherKey, identityKey)
                        .map(key -> ledger.submit(createRotation(oldKey, key), identityKey)
                                .outcome()))
                .containsOnly(Outcome.ALREADY_REGISTERED);

        ledger.apply(createRotation(oldKey, newKey), identityKey);
        assertThat(Stream.of(createRotation(newKey, oldKey), createRotation(oldKey, ledger.keys.createKey()))
                        .map(rotation -> ledger.submit(rotation, identityKey).outcome()))
                .containsOnly(Outcome.INVALID_TERMS);
        assertThat(Stream.of(oldKey, identityKey, newKey)
                        .map(signer -> reverse(ledger.createSpend(lock, 0, 1, merchant), signer)))
                .containsExactly(Outcome.UNAUTHORIZED, Outcome.UNAUTHORIZED, Outcome.VOIDED);
    }

    /** A partition halts if another orders a refund from a reserve that it has released. Bonds pay some of the payments. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void partitionsAgreeOnReservesUnderRandomRotationsAndCrashes(long seed) {
        var network = new SimulatedLedger(new TestNetwork(seed), seed, 3, 1, SimulatedLedger.createConfig(2, 0));
        var random = network.simulation.getRandom();
        network.postBond(network.keys.committee.operators().get(2), 100_000);
        network.apply(
                new Operation.RegisterAcquirer(identityKey.getPublicKey(), oldKey.getPublicKey()),
                network.keys.issuerKey);
        List<OwnedLock> locks =
                Stream.generate(() -> network.fundLock(5000)).limit(6).toList();
        List<SigningKey> payees =
                Stream.generate(() -> SigningKey.generate(random)).limit(20).toList();
        List<SignedOperation> reversals = new ArrayList<>();
        SigningKey key = oldKey;
        for (int step = 0; step < 300; step++) {
            OwnedLock source = locks.get(random.nextInt(locks.size()));
            SigningKey payee = payees.get(random.nextInt(payees.size()));
            SignedSpend tap = network.createSpend(source, 10L * step, 10, payee);
            if (step % 3 == 0) {
                network.submit(network.certify(network.createSpend(source, 10L * step, 4, merchant)));
            }
            network.submit(network.certify(tap, 2, 3, 4));
            reversals.add(network.client.signOperation(new Operation.Reverse(tap.spend()), payee));
            switch (random.nextInt(30)) {
                case 0 -> network.submit(new Operation.RevokeReversalKey(), key);
                case 1, 2 -> {
                    SigningKey nextKey = SigningKey.generate(random);
                    assertThat(network.submit(createRotation(key, nextKey), identityKey)
                                    .outcome())
                            .isEqualTo(Outcome.APPLIED);
                    key = nextKey;
                }
                case 3 -> network.restartAll();
                case 4, 5, 6, 7, 8 -> network.submit(new Operation.RegisterReversalKey(key.getPublicKey()), payee);
                default -> network.simulation.runFor(Duration.ofMillis(random.nextInt(700)));
            }
            if (reversals.size() > 20) {
                network.submit(reversals.remove(random.nextInt(reversals.size())));
            }
        }
        network.awaitConfirmed(network.apply(createRotation(key, newKey), identityKey) + 10);

        new ExportAudit(network).auditSpendDetails();
        assertThat(payees).allMatch(payee -> network.getAccountDetails(payee).reservedAmount() == 0);
        assertThat(payees)
                .allMatch(payee -> network.getAccount(payee.getPublicKey()).refundDebt() == 0);
    }

    @Test
    void everyPartitionListsTheAccountsOfAKeyInPages() {
        List<SigningKey> accounts =
                Stream.generate(ledger.keys::createKey).limit(3).toList();
        accounts.subList(1, 3).forEach(account -> register(account, oldKey));
        long earlierChecksum = getPage(0, null, 0).checksum();
        register(accounts.getFirst(), oldKey);
        register(merchant, newKey);
        long checksum = getPage(0, null, 0).checksum();
        assertThat(checksum).isNotEqualTo(earlierChecksum);
        restartFromSnapshots();

        ReversalKeyPage first = getPage(1, null, 2);
        ReversalKeyPage second = getPage(2, first.accounts().getLast(), 2);

        assertThat(Stream.concat(first.accounts().stream(), second.accounts().stream()))
                .containsExactlyElementsOf(
                        accounts.stream().map(SigningKey::getPublicKey).sorted().toList());
        assertThat(List.of(first.checksum(), second.checksum())).containsOnly(checksum);
    }

    @Test
    void revokedKeyHasNoAuthorityAndNoAccounts() {
        SigningKey otherMerchant = ledger.keys.createKey();
        register(otherMerchant, oldKey);
        register(merchant, oldKey);
        SignedSpend settled = ledger.createSpend(lock, 0, 700, merchant);
        SignedSpend uncertified = ledger.createSpend(lock, 700, 1, merchant);
        ledger.submit(ledger.certify(settled));

        revoke(oldKey);
        restartFromSnapshots();

        assertThat(Stream.of(settled, uncertified).map(spend -> reverse(spend, oldKey)))
                .containsOnly(Outcome.UNAUTHORIZED);
        assertThat(ledger.submit(new Operation.Refund(settled.spend(), 1), oldKey)
                        .outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(Stream.of(0, 1, 2).map(partition -> getPage(partition, null, 8)))
                .allMatch(page -> page.accounts().isEmpty() && page.checksum() == 0);
        assertThat(ledger.getAccount(otherMerchant.getPublicKey()).reversalKey())
                .isNull();
        assertThat(ledger.submit(new Operation.RegisterReversalKey(oldKey.getPublicKey()), merchant)
                        .outcome())
                .isEqualTo(Outcome.INVALID_TERMS);
    }

    @Test
    void registrationInTheBatchOfTheRevocationGrantsNoAuthority() {
        registerAcquirer();
        List<Decision> decisions = submitTogether(
                signOperation(new Operation.RevokeReversalKey(), oldKey),
                signOperation(new Operation.RegisterReversalKey(oldKey.getPublicKey()), merchant));
        ledger.awaitConfirmed(decisions.getLast().height());

        assertThat(reverse(ledger.createSpend(lock, 0, 1, merchant), oldKey)).isEqualTo(Outcome.UNAUTHORIZED);
    }

    @Test
    void revocationByAnyOtherKeyThanTheCurrentOneIsRefused() {
        registerAcquirer();
        register(merchant, oldKey);
        ledger.apply(createRotation(oldKey, newKey), identityKey);

        assertThat(Stream.of(merchant, identityKey, oldKey)
                        .map(signer -> ledger.submit(new Operation.RevokeReversalKey(), signer)
                                .outcome()))
                .containsOnly(Outcome.UNAUTHORIZED);
        assertThat(Stream.of(newKey, merchant).map(signer -> reverse(ledger.createSpend(lock, 0, 1, merchant), signer)))
                .containsOnly(Outcome.VOIDED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void accountShowsItsKeyBeforeTheBatchEnds(int partition) {
        SigningKey account = createKeyInPartition(partition);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        SignedOperation first =
                ledger.client.signOperation(new Operation.RegisterReversalKey(oldKey.getPublicKey()), account);
        long height = ledger.submit(first).height();
        assertThat(ledger.getAccount(account.getPublicKey()).reversalKey()).isEqualTo(oldKey.getPublicKey());
        ledger.submit(new Operation.RegisterReversalKey(newKey.getPublicKey()), account);
        ledger.submit(first);

        assertThat(ledger.getAccountDetails(account).status().reversalKey()).isEqualTo(oldKey.getPublicKey());
        assertThat(ledger.getAccountDetails(account).creditedHeight()).isLessThan(height);
        ledger.awaitConfirmed(height);
        ledger.submit(first);
        assertThat(ledger.getAccount(account.getPublicKey()).reversalKey()).isEqualTo(oldKey.getPublicKey());
        assertThat(reverse(ledger.createSpend(lock, 0, 1, account), oldKey)).isEqualTo(Outcome.VOIDED);
    }

    @Test
    void registrationSucceedsWhileTheAccountsPartitionIsDown() {
        SigningKey account = createKeyInPartition(1);
        ledger.getPrimary(1).losePower();
        long height = ledger.submit(new Operation.RegisterReversalKey(newKey.getPublicKey()), account)
                .height();
        ledger.start(ledger.getPrimary(1));
        ledger.awaitConfirmed(height);

        assertThat(ledger.getAccount(account.getPublicKey()).reversalKey()).isEqualTo(newKey.getPublicKey());
    }

    private SigningKey createKeyInPartition(int partition) {
        return Stream.generate(ledger.keys::createKey)
                .filter(key -> ledger.client.getRouting().getAccountPartition(key.getPublicKey()) == partition)
                .findFirst()
                .orElseThrow();
    }

    /** The log growth triggers snapshots that include the current state. */
    private void restartFromSnapshots() {
        ledger.fundLocks(
                Stream.generate(ledger.keys::createKey).limit(300).toList(), 1, SimulatedLedger.DISTANT_HEIGHT);
        ledger.restartAll();
    }

    private void registerAcquirer() {
        ledger.apply(
                new Operation.RegisterAcquirer(identityKey.getPublicKey(), oldKey.getPublicKey()),
                ledger.keys.issuerKey);
    }

    private static Operation createRotation(SigningKey currentKey, SigningKey nextKey) {
        return new Operation.RotateReversalKey(currentKey.getPublicKey(), nextKey.getPublicKey());
    }

    private void revoke(SigningKey key) {
        ledger.apply(new Operation.RevokeReversalKey(), key);
    }

    private void register(SigningKey account, SigningKey key) {
        ledger.apply(new Operation.RegisterReversalKey(key.getPublicKey()), account);
    }

    private Outcome tryRegister(SigningKey account, SigningKey key) {
        return ledger.submit(new Operation.RegisterReversalKey(key.getPublicKey()), account)
                .outcome();
    }

    private SignedOperation signOperation(Operation operation, SigningKey signer) {
        return ledger.client.signOperation(operation, signer);
    }

    private List<Decision> submitTogether(SignedOperation... operations) {
        return ledger.call(callback -> ledger.client.submitOperations(List.of(operations), callback));
    }

    private Outcome reverse(SignedSpend spend, SigningKey signer) {
        return ledger.submit(new Operation.Reverse(spend.spend()), signer).outcome();
    }

    private ReversalKeyPage getPage(int partition, PublicKey previousAccount, int limit) {
        var query = new ReversalKeyQuery(oldKey.getPublicKey(), previousAccount, limit);
        return ledger.call(callback -> ledger.client.getReversalKeyAccounts(partition, query, callback));
    }
}
