package org.signonce.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.api.ledger.Minter;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Mints, redemptions and minting keys in plain maps, without partitions or storage. */
final class BankModel {
    final Map<PublicKey, Minter> minters = new LinkedHashMap<>();
    final List<SupplyChange> changes = new ArrayList<>();

    private final PublicKey issuerKey;
    private final Map<Hash, Outcome> outcomesById = new HashMap<>();

    BankModel(PublicKey issuerKey) {
        this.issuerKey = issuerKey;
    }

    /** @param creditedHeight the newest batch whose mints have reached the accounts */
    Outcome runOperation(SignedOperation signed, long height, long creditedHeight) {
        return outcomesById.computeIfAbsent(signed.id(), _ -> switch (signed.operation()) {
            case Operation.Mint mint -> runMint(signed, mint, height);
            case Operation.Redeem redemption -> runRedemption(signed, redemption, height, creditedHeight);
            case Operation.MinterChange change ->
                signed.signer().equals(issuerKey) ? runChange(change) : Outcome.UNAUTHORIZED;
            default -> throw new IllegalArgumentException("not a bank operation: " + signed);
        });
    }

    long computeBalance(PublicKey account, long creditedHeight) {
        return changes.stream()
                .filter(change -> change.account().equals(account))
                .filter(change -> change.kind() == SupplyChange.Kind.REDEMPTION || change.height() <= creditedHeight)
                .mapToLong(SupplyChange::getSignedAmount)
                .sum();
    }

    private Outcome runMint(SignedOperation signed, Operation.Mint mint, long height) {
        Minter minter = minters.get(signed.signer());
        if (minter == null || minter.isRevoked()) {
            return Outcome.UNAUTHORIZED;
        }
        for (SupplyChange change : changes) {
            if (change.kind() == SupplyChange.Kind.MINT && mint.reference().equals(change.reference())) {
                return mint.equals(new Operation.Mint(change.reference(), change.account(), change.amount()))
                        ? Outcome.ALREADY_APPLIED
                        : Outcome.REFERENCE_REUSED;
            }
        }
        if (minter.mintedAmount() + mint.amount() > minter.cap()) {
            return Outcome.CAP_EXCEEDED;
        }
        minters.put(minter.key(), new Minter(minter.key(), minter.cap(), minter.mintedAmount() + mint.amount(), false));
        changes.add(new SupplyChange(
                SupplyChange.Kind.MINT,
                height,
                signed.id(),
                signed.signer(),
                mint.account(),
                mint.amount(),
                mint.reference()));
        return Outcome.APPLIED;
    }

    private Outcome runRedemption(
            SignedOperation signed, Operation.Redeem redemption, long height, long creditedHeight) {
        PublicKey account = signed.signer();
        for (SupplyChange change : changes) {
            if (change.signer().equals(account) && redemption.reference().equals(change.reference())) {
                return change.amount() == redemption.amount() ? Outcome.ALREADY_APPLIED : Outcome.REFERENCE_REUSED;
            }
        }
        if (redemption.amount() > computeBalance(account, creditedHeight)) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        changes.add(new SupplyChange(
                SupplyChange.Kind.REDEMPTION,
                height,
                signed.id(),
                account,
                account,
                redemption.amount(),
                redemption.reference()));
        return Outcome.APPLIED;
    }

    private Outcome runChange(Operation.MinterChange change) {
        Minter minter = minters.get(change.key());
        if (change instanceof Operation.SetMinter(PublicKey key, long cap)) {
            if (key.equals(issuerKey) || (minter != null && minter.isRevoked())) {
                return Outcome.INVALID_TERMS;
            }
            minters.put(key, new Minter(key, cap, minter == null ? 0 : minter.mintedAmount(), false));
        } else if (minter == null) {
            return Outcome.UNKNOWN_MINTER;
        } else {
            minters.put(minter.key(), new Minter(minter.key(), minter.cap(), minter.mintedAmount(), true));
        }
        return Outcome.APPLIED;
    }
}
