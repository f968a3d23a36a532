package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.ReversalKeyPage;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

class ReversalKeyTest {
    private static final int GRACE_BATCHES = 2 * SimulatedLedger.ACCEPT_MARGIN_BATCHES;

    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchant = ledger.keys.createKey();
    private final SigningKey oldKey = ledger.keys.createKey();
    private final SigningKey newKey = ledger.keys.createKey();
    private final OwnedLock lock = ledger.fundLock(5000);

    @Test
    void replacedKeyReversesAFailedTapButCannotRefund() {
        register(merchant, oldKey);
        register(merchant, newKey);
        register(merchant, ledger.keys.createKey());
        SignedSpend tap = ledger.createSpend(lock, 0, 700, merchant);
        ledger.submit(ledger.certify(tap));

        assertThat(reverse(tap, lock.ownerKey())).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(ledger.submit(new Operation.Refund(tap.spend(), 1), oldKey).outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(reverse(tap, oldKey)).isEqualTo(Outcome.REFUND_DUE);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 3);
        assertThat(ledger.getBalance(lock.ownerKey())).isEqualTo(700);
    }

    @Test
    void replacedKeyReversesOnlyWhatItsGatewaysCanHaveTaken() {
        register(merchant, oldKey);
        long graceEndHeight = register(merchant, newKey) + GRACE_BATCHES;
        SignedSpend lastCovered = ledger.createSpend(lock, 0, 1, merchant);
        SignedSpend firstUncovered = ledger.createSpend(lock, 1, 1, merchant);
        SignedSpend uncertified = ledger.createSpend(lock, 2, 1, merchant);
        while (ledger.getSealedHeight() < graceEndHeight - 1) {
            ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        }
        assertThat(ledger.submit(ledger.certify(lastCovered)).height()).isEqualTo(graceEndHeight);
        ledger.awaitConfirmed(graceEndHeight);
        ledger.submit(ledger.certify(firstUncovered));
        SignedSpend ofLaterLock = ledger.createSpend(ledger.fundLock(10), 0, 1, merchant);
        ledger.restartAll();

        assertThat(Stream.of(lastCovered, firstUncovered, uncertified, ofLaterLock)
                        .map(spend -> reverse(spend, oldKey)))
                .containsExactly(Outcome.REFUND_DUE, Outcome.UNAUTHORIZED, Outcome.VOIDED, Outcome.UNAUTHORIZED);
        assertThat(ledger.submit(ledger.certify(uncertified)).outcome()).isEqualTo(Outcome.RETURNED);
        assertThat(reverse(uncertified, oldKey)).isEqualTo(Outcome.VOIDED);
        assertThat(reverse(firstUncovered, newKey)).isEqualTo(Outcome.REFUND_DUE);
    }

    @Test
    void everyPartitionListsTheAccountsOfAKeyInPages() {
        List<SigningKey> accounts =
                Stream.generate(ledger.keys::createKey).limit(3).toList();
        accounts.forEach(account -> register(account, oldKey));
        long checksum = getPage(0, null, 0).checksum();
        register(merchant, oldKey);
        assertThat(getPage(0, null, 0).checksum()).isNotEqualTo(checksum);
        register(merchant, newKey);
        ledger.restartAll();

        ReversalKeyPage first = getPage(1, null, 2);
        ReversalKeyPage second = getPage(2, first.accounts().getLast(), 2);

        assertThat(Stream.concat(first.accounts().stream(), second.accounts().stream()))
                .containsExactlyElementsOf(
                        accounts.stream().map(SigningKey::getPublicKey).sorted().toList());
        assertThat(List.of(first.checksum(), second.checksum())).containsOnly(checksum);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revokedKeyHasNoAuthorityAndNoAccounts(boolean isReplaced) {
        SigningKey otherMerchant = ledger.keys.createKey();
        register(otherMerchant, oldKey);
        register(merchant, oldKey);
        SignedSpend settled = ledger.createSpend(lock, 0, 700, merchant);
        SignedSpend uncertified = ledger.createSpend(lock, 700, 1, merchant);
        ledger.submit(ledger.certify(settled));
        if (isReplaced) {
            register(merchant, newKey);
        }
        revoke(oldKey);
        // This log growth triggers a snapshot that includes the revocation.
        ledger.fundLocks(
                Stream.generate(ledger.keys::createKey).limit(300).toList(), 1, SimulatedLedger.DISTANT_HEIGHT);
        ledger.restartAll();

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
        register(merchant, newKey);
        assertThat(reverse(settled, oldKey)).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(reverse(settled, newKey)).isEqualTo(Outcome.REFUND_DUE);
    }

    @Test
    void registrationInTheBatchOfTheRevocationGrantsNoAuthority() {
        List<SignedOperation> operations = List.of(
                ledger.client.signOperation(new Operation.RevokeReversalKey(), oldKey),
                ledger.client.signOperation(new Operation.RegisterReversalKey(oldKey.getPublicKey()), merchant));
        List<Decision> decisions = ledger.call(callback -> ledger.client.submitOperations(operations, callback));
        ledger.awaitConfirmed(decisions.getLast().height());

        assertThat(reverse(ledger.createSpend(lock, 0, 1, merchant), oldKey)).isEqualTo(Outcome.UNAUTHORIZED);
    }

    @Test
    void revocationSignedByTheMerchantDoesNotAffectItsReversalKey() {
        register(merchant, oldKey);
        revoke(merchant);

        assertThat(Stream.of(oldKey, merchant).map(signer -> reverse(ledger.createSpend(lock, 0, 1, merchant), signer)))
                .containsOnly(Outcome.VOIDED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void accountShowsItsNewestKeyBeforeTheBatchEnds(int partition) {
        SigningKey account = createKeyInPartition(partition);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        SignedOperation first =
                ledger.client.signOperation(new Operation.RegisterReversalKey(oldKey.getPublicKey()), account);
        long height = ledger.submit(first).height();
        assertThat(ledger.getAccount(account.getPublicKey()).reversalKey()).isEqualTo(oldKey.getPublicKey());
        ledger.submit(new Operation.RegisterReversalKey(newKey.getPublicKey()), account);
        ledger.submit(first);

        assertThat(ledger.getAccountDetails(account).status().reversalKey()).isEqualTo(newKey.getPublicKey());
        assertThat(ledger.getAccountDetails(account).creditedHeight()).isLessThan(height);
        ledger.awaitConfirmed(height);
        ledger.submit(first);
        assertThat(ledger.getAccount(account.getPublicKey()).reversalKey()).isEqualTo(newKey.getPublicKey());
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

    private void revoke(SigningKey key) {
        Decision decision = ledger.submit(new Operation.RevokeReversalKey(), key);
        assertThat(decision.outcome()).isEqualTo(Outcome.APPLIED);
        ledger.awaitConfirmed(decision.height());
    }

    private long register(SigningKey account, SigningKey key) {
        long height = ledger.submit(new Operation.RegisterReversalKey(key.getPublicKey()), account)
                .height();
        ledger.awaitConfirmed(height);
        return height;
    }

    private Outcome reverse(SignedSpend spend, SigningKey signer) {
        return ledger.submit(new Operation.Reverse(spend.spend()), signer).outcome();
    }

    private ReversalKeyPage getPage(int partition, PublicKey previousAccount, int limit) {
        var query = new ReversalKeyQuery(oldKey.getPublicKey(), previousAccount, limit);
        return ledger.call(callback -> ledger.client.getReversalKeyAccounts(partition, query, callback));
    }
}
