package org.signonce.ledger.state;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The operators' bonds and the claims against them. They are all in one partition, because a claim against several
 * equivocators must not be paid more than once.
 *
 * <p>The first claim against a bond opens a window. When it ends, the bond pays what remains of each claim, in full or
 * pro rata. A later claim opens a new window for what is left of the bond.
 */
final class Bonds {
    private static final class Bond {
        private final List<Hash> claimIds = new ArrayList<>();
        private long amount;
        private long paidAmount;
        private long windowStartMillis;
    }

    private final OpenBatch batch;
    private final Map<PublicKey, Bond> bondsByOperator = new LinkedHashMap<>();

    /** Each claim with its unpaid amount and the operators whose windows are still open. */
    private final Map<Hash, Credit.Claim> claimsBySpendId = new LinkedHashMap<>();

    Bonds(OpenBatch batch) {
        this.batch = batch;
    }

    long getTotal() {
        return bondsByOperator.values().stream().mapToLong(bond -> bond.amount).sum();
    }

    BondStatus getStatus(PublicKey operator, boolean isFrozen) {
        Bond bond = bondsByOperator.getOrDefault(operator, new Bond());
        long pendingAmount =
                getClaims(bond).stream().mapToLong(Credit.Claim::amount).reduce(0, Accounts::addSaturated);
        return new BondStatus(bond.amount, isFrozen, pendingAmount, bond.paidAmount);
    }

    void add(PublicKey operator, long amount) {
        getOrCreateBond(operator).amount += amount;
    }

    void release(Hash operationId, PublicKey operator) {
        Bond bond = getOrCreateBond(operator);
        if (bond.amount > 0) {
            batch.addEntry(Entries.encodeBondRelease(operationId, operator, bond.amount));
            batch.creditAccount(
                    operator, AccountMovement.of(AccountMovement.Kind.BOND_RELEASED, bond.amount, operationId));
            bond.amount = 0;
        }
    }

    void addClaim(Credit.Claim claim, long nowMillis) {
        claimsBySpendId.put(claim.spendId(), claim);
        for (PublicKey operator : claim.operators()) {
            Bond bond = getOrCreateBond(operator);
            if (bond.claimIds.isEmpty()) {
                bond.windowStartMillis = nowMillis;
            }
            bond.claimIds.add(claim.spendId());
        }
    }

    void cancelClaim(Hash spendId) {
        claimsBySpendId.remove(spendId);
    }

    /** Pays the claims against each bond whose window ends in the open batch. */
    void payDueClaims(long claimWindowMillis) {
        bondsByOperator.forEach((operator, bond) -> {
            if (!bond.claimIds.isEmpty() && batch.getTimeMillis() - bond.windowStartMillis >= claimWindowMillis) {
                payClaims(operator, bond);
            }
        });
    }

    void save(ByteWriter writer) {
        writer.writeList(List.copyOf(claimsBySpendId.values())).writeVarint(bondsByOperator.size());
        bondsByOperator.forEach((operator, bond) -> writer.write(operator)
                .writeVarint(bond.amount)
                .writeVarint(bond.paidAmount)
                .writeVarint(bond.windowStartMillis)
                .writeList(bond.claimIds));
    }

    void restore(ByteReader reader) {
        SnapshotParts.readEach(reader, () -> {
            Credit.Claim claim = (Credit.Claim) Credit.readFrom(reader);
            claimsBySpendId.put(claim.spendId(), claim);
        });
        SnapshotParts.readEach(reader, () -> {
            Bond bond = getOrCreateBond(PublicKey.readFrom(reader));
            bond.amount = reader.readVarint();
            bond.paidAmount = reader.readVarint();
            bond.windowStartMillis = reader.readVarint();
            bond.claimIds.addAll(SnapshotParts.readAll(reader, Hash::readFrom));
        });
    }

    private void payClaims(PublicKey operator, Bond bond) {
        List<Credit.Claim> claims = getClaims(bond);
        BigInteger claimed = claims.stream()
                .map(claim -> BigInteger.valueOf(claim.amount()))
                .reduce(BigInteger.ZERO, BigInteger::add);
        BigInteger available = claimed.min(BigInteger.valueOf(bond.amount));
        for (Credit.Claim claim : claims) {
            long payment = BigInteger.valueOf(claim.amount())
                    .multiply(available)
                    .divide(claimed)
                    .longValueExact();
            if (payment > 0) {
                bond.amount -= payment;
                bond.paidAmount = Accounts.addSaturated(bond.paidAmount, payment);
                batch.addEntry(Entries.encodeClaimPayment(claim.spendId(), operator, claim.payee(), payment));
                batch.creditAccount(
                        claim.payee(), AccountMovement.of(AccountMovement.Kind.CLAIM_PAID, payment, claim.spendId()));
            }
            List<PublicKey> otherOperators = claim.operators().stream()
                    .filter(other -> !other.equals(operator))
                    .toList();
            if (payment == claim.amount() || otherOperators.isEmpty()) {
                claimsBySpendId.remove(claim.spendId());
            } else {
                claimsBySpendId.put(
                        claim.spendId(),
                        new Credit.Claim(claim.spendId(), claim.payee(), claim.amount() - payment, otherOperators));
            }
        }
        bond.claimIds.clear();
    }

    private List<Credit.Claim> getClaims(Bond bond) {
        return bond.claimIds.stream()
                .map(claimsBySpendId::get)
                .filter(Objects::nonNull)
                .toList();
    }

    private Bond getOrCreateBond(PublicKey operator) {
        return bondsByOperator.computeIfAbsent(operator, _ -> new Bond());
    }
}
