package org.signonce.checker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LedgerEntry.Mint;
import org.signonce.checker.wire.LedgerEntry.MinterChange;
import org.signonce.checker.wire.LedgerEntry.Redemption;

/** Checks that each bank reference takes effect once, and that only a registered key mints, within its cap. */
final class BankChecker {
    private record RedemptionKey(Bytes32 account, String reference) {}

    private final Findings findings;
    private final Set<String> mintReferences = new HashSet<>();
    private final Set<RedemptionKey> redemptionKeys = new HashSet<>();
    private final Map<Bytes32, MinterChange> changesByMinter = new HashMap<>();
    private final Map<Bytes32, Long> mintedAmounts = new HashMap<>();

    /** The payer of the genesis bonds, or else the signer of the first change of a minting key. */
    private @Nullable Bytes32 issuerKey;

    BankChecker(Findings findings) {
        this.findings = findings;
    }

    void applyEntry(LedgerEntry entry, long height) {
        switch (entry) {
            case LedgerEntry.GenesisBond bond -> issuerKey = bond.payer();
            case MinterChange change -> applyChange(change, height);
            case Mint mint -> applyMint(mint, height);
            case Redemption redemption -> {
                findings.addCount("redemptions", 1);
                if (!redemptionKeys.add(new RedemptionKey(redemption.account(), redemption.reference()))) {
                    findings.addViolation(
                            Check.REDEEMED_TWICE,
                            "batch %d: account %s redeems reference '%s' again",
                            height,
                            redemption.account(),
                            redemption.reference());
                }
            }
            default -> {}
        }
    }

    private void applyChange(MinterChange change, long height) {
        issuerKey = Objects.requireNonNullElse(issuerKey, change.signer());
        MinterChange previous = changesByMinter.put(change.minter(), change);
        boolean isReinstated = previous != null && previous.isRevoked() && !change.isRevoked();
        if (!change.signer().equals(issuerKey) || change.minter().equals(issuerKey) || isReinstated) {
            findings.addViolation(
                    Check.MINT_UNAUTHORIZED, "batch %d: issuer %s cannot have ordered %s", height, issuerKey, change);
        }
    }

    private void applyMint(Mint mint, long height) {
        findings.addCount("mints", 1);
        if (!mintReferences.add(mint.reference())) {
            findings.addViolation(Check.MINTED_TWICE, "batch %d mints reference '%s' again", height, mint.reference());
        }
        MinterChange terms = changesByMinter.get(mint.minter());
        long mintedAmount = mintedAmounts.merge(mint.minter(), mint.amount(), Long::sum);
        if (terms == null || terms.isRevoked()) {
            findings.addViolation(
                    Check.MINT_UNAUTHORIZED,
                    "batch %d: key %s mints, but is unregistered or revoked",
                    height,
                    mint.minter());
        } else if (mintedAmount > terms.cap()) {
            findings.addViolation(
                    Check.MINT_CAP_EXCEEDED,
                    "batch %d: key %s has minted %d with cap=%d",
                    height,
                    mint.minter(),
                    mintedAmount,
                    terms.cap());
        }
    }
}
