package org.signonce.ledger.state.bond;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.signonce.ledger.state.account.Accounts;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/**
 * What each payer owns of one bond. A claim reduces the shares that exist when it is paid, pro rata, so a later payer
 * bears no earlier loss. The part of the bond beyond the shares was posted under rules version 1, without a payer.
 */
final class BondShares {
    private final Map<PublicKey, Long> amountsByPayer = new LinkedHashMap<>();

    /** Filled and emptied within the end of one batch, so no snapshot holds them. */
    private final List<Credit.BondPayer> earlierPostings = new ArrayList<>();

    /** The sum of the postings without a payer since the last release, before any claim. */
    private long unattributedPostedAmount;

    /** Returns who receives what if the bond is released at {@code bondAmount}. */
    List<BondDetails.Payer> getReturns(PublicKey operator, long bondAmount) {
        Map<PublicKey, Long> amounts = new LinkedHashMap<>(amountsByPayer);
        amounts.merge(operator, getUnattributedAmount(bondAmount), Long::sum);
        return amounts.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> new BondDetails.Payer(entry.getKey(), entry.getValue()))
                .toList();
    }

    void add(PublicKey payer, long amount) {
        amountsByPayer.merge(payer, amount, Long::sum);
    }

    void addUnattributed(long amount) {
        unattributedPostedAmount = Accounts.addSaturated(unattributedPostedAmount, amount);
    }

    void addEarlierPosting(Credit.BondPayer posting) {
        earlierPostings.add(posting);
    }

    /** Gives the unattributed part to the newest earlier postings; a release has returned any older ones. */
    void attributeEarlierPostings(long bondAmount) {
        earlierPostings.sort(Comparator.comparingLong(Credit.BondPayer::height).reversed());
        Map<PublicKey, Long> postedAmounts = new LinkedHashMap<>();
        long remainingAmount = unattributedPostedAmount;
        for (Credit.BondPayer posting : earlierPostings) {
            long amount = Math.min(posting.amount(), remainingAmount);
            postedAmounts.merge(posting.payer(), amount, Long::sum);
            remainingAmount -= amount;
        }
        scaleShares(postedAmounts, getUnattributedAmount(bondAmount), unattributedPostedAmount);
        postedAmounts.forEach(this::add);
        earlierPostings.clear();
        unattributedPostedAmount = 0;
    }

    /** Records that claims have reduced the bond from {@code oldAmount} to {@code newAmount}. */
    void scaleShares(long newAmount, long oldAmount) {
        scaleShares(amountsByPayer, newAmount, oldAmount);
    }

    void clear() {
        amountsByPayer.clear();
        unattributedPostedAmount = 0;
    }

    void save(ByteWriter writer) {
        writer.writeVarint(unattributedPostedAmount).writeVarint(amountsByPayer.size());
        amountsByPayer.forEach((payer, amount) -> writer.write(payer).writeVarint(amount));
    }

    void restore(ByteReader reader) {
        unattributedPostedAmount = reader.readVarint();
        SnapshotParts.readEach(reader, () -> add(PublicKey.readFrom(reader), reader.readVarint()));
    }

    private long getUnattributedAmount(long bondAmount) {
        return bondAmount
                - amountsByPayer.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Rounds the running sum instead of each amount, so amounts that sum to {@code denominator} sum to {@code numerator}. */
    private static void scaleShares(Map<PublicKey, Long> amounts, long numerator, long denominator) {
        if (numerator == denominator) {
            return;
        }
        long sum = 0;
        long scaledSum = 0;
        for (Map.Entry<PublicKey, Long> entry : amounts.entrySet()) {
            sum += entry.getValue();
            long nextScaledSum = BigInteger.valueOf(sum)
                    .multiply(BigInteger.valueOf(numerator))
                    .divide(BigInteger.valueOf(denominator))
                    .longValueExact();
            entry.setValue(nextScaledSum - scaledSum);
            scaledSum = nextScaledSum;
        }
    }
}
