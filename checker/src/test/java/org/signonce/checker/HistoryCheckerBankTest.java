package org.signonce.checker;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.checker.TestEncoder.TestKey;
import org.signonce.checker.wire.BatchFields.Totals;

/** Mints and redemptions. A key with a cap of 100 has minted 60 for the reference "a", of which the account has redeemed 10 to "a". */
class HistoryCheckerBankTest extends HistoryMutation {
    private TestKey issuer;
    private TestKey minter;
    private TestKey account;

    @BeforeEach
    void mintAndRedeem() throws Exception {
        issuer = history.createKey();
        minter = history.createKey();
        account = history.createKey();
        changeMinter(issuer, minter, /* isRevoked= */ false);
        addMint(minter, "a", 60);
        history.sealUntilOpen(3);
        addRedemption(account, "a", 10);
    }

    @ParameterizedTest
    @CsvSource({"a, true", "b, false"})
    void reportsASecondMintOfAReferenceByAnyKey(String reference, boolean isViolation) throws Exception {
        TestKey otherMinter = history.createKey();
        changeMinter(issuer, otherMinter, /* isRevoked= */ false);
        addMint(otherMinter, reference, 1);
        expectViolationIf(isViolation, Check.MINTED_TWICE);
    }

    @ParameterizedTest
    @CsvSource({"40, false", "41, true"})
    void reportsAMintAboveTheCap(long amount, boolean isViolation) throws Exception {
        addMint(minter, "b", amount);
        expectViolationIf(isViolation, Check.MINT_CAP_EXCEEDED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unregistered", "revoked", "reinstated", "registered by another key", "the issuer's"})
    void reportsAKeyWithoutAuthority(String defect) throws Exception {
        switch (defect) {
            case "unregistered" -> addMint(history.createKey(), "b", 1);
            case "revoked" -> {
                changeMinter(issuer, minter, /* isRevoked= */ true);
                addMint(minter, "b", 1);
            }
            case "reinstated" -> {
                changeMinter(issuer, minter, /* isRevoked= */ true);
                changeMinter(issuer, minter, /* isRevoked= */ false);
            }
            case "registered by another key" -> changeMinter(minter, history.createKey(), /* isRevoked= */ false);
            default -> changeMinter(issuer, issuer, /* isRevoked= */ false);
        }
        expectViolations(Check.MINT_UNAUTHORIZED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsASecondRedemptionOfAReferenceByOneAccount(boolean isSameAccount) throws Exception {
        addRedemption(isSameAccount ? account : history.merchant, "a", 10);
        expectViolationIf(isSameAccount, Check.REDEEMED_TWICE);
    }

    @ParameterizedTest
    @CsvSource({"50, false", "51, true"})
    void reportsARedemptionAboveTheBalance(long amount, boolean isViolation) throws Exception {
        addRedemption(account, "b", amount);
        expectViolationIf(isViolation, Check.NEGATIVE_BALANCE);
    }

    @Test
    void reportsAMintThatReachesAnotherAccount() throws Exception {
        history.ledger.addEntry(21, history.createHash(), minter, account, 5, encodeReference("b"));
        history.ledger.addEntry(32, history.merchant, 5);
        expectViolations(Check.CREDIT_MISMATCH);
    }

    @Test
    void reportsARedemptionThatDestroysNothing() throws Exception {
        history.ledger.totalsCorruption = totals -> new Totals(
                totals.issued() + 10, totals.accounts() + 10, totals.locks(), totals.bonds(), totals.netSent());
        expectViolations(Check.TOTALS_MISMATCH);
    }

    private void changeMinter(TestKey signer, TestKey key, boolean isRevoked) {
        history.ledger.addEntry(23, history.createHash(), signer, key, 100, isRevoked ? 1 : 0);
    }

    private void addMint(TestKey key, String reference, long amount) {
        history.ledger.addEntry(21, history.createHash(), key, account, amount, encodeReference(reference));
        history.ledger.addEntry(32, account, amount);
    }

    private void addRedemption(TestKey key, String reference, long amount) {
        history.ledger.addEntry(22, history.createHash(), key, amount, encodeReference(reference));
    }

    private static byte[] encodeReference(String reference) {
        return TestEncoder.encodeFields(reference.length(), reference.getBytes(StandardCharsets.US_ASCII));
    }
}
