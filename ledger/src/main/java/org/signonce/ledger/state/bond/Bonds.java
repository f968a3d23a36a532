package org.signonce.ledger.state.bond;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.signonce.ledger.state.account.Accounts;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.batch.StoredMovement;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The operators' bonds and the claims against them. They are all in one partition, because a claim against several
 * equivocators must not be paid more than once.
 *
 * <p>The first claim against a bond opens a window. When it ends, the bond pays what remains of the priority claims, in
 * full or pro rata. Only if it covered them does it pay the others. A later claim opens a new window for what is left.
 */
public final class Bonds {
    private static final class Bond {
        private final List<Hash> claimIds = new ArrayList<>();
        private final BondShares shares = new BondShares();
        private long amount;
        private long paidAmount;
        private long windowStartMillis;
    }

    /** A claim that is paid in full, or whose last window has ended, in batch {@code height}. */
    private record EndedClaim(long unpaidAmount, long height) {}

    /** A partition learns of the payments of one batch before it opens the batch after the next. */
    private static final int NOTICE_DELAY_BATCHES = 2;

    private final OpenBatch batch;
    private final Map<PublicKey, Bond> bondsByOperator = new LinkedHashMap<>();

    /** Each claim with its unpaid amount and the operators whose windows are still open. */
    private final Map<Hash, Credit.RankedClaim> claimsBySpendId = new LinkedHashMap<>();

    /** The ended claims of whose last payment an extension may not know. */
    private final Map<Hash, EndedClaim> endedClaimsBySpendId = new LinkedHashMap<>();

    public Bonds(OpenBatch batch) {
        this.batch = batch;
    }

    public long getTotal() {
        return bondsByOperator.values().stream().mapToLong(bond -> bond.amount).sum();
    }

    public long getAmount(PublicKey operator) {
        return getBond(operator).amount;
    }

    public boolean hasPendingClaims(PublicKey operator) {
        return !getClaims(getBond(operator)).isEmpty();
    }

    public BondStatus getStatus(PublicKey operator, boolean isFrozen) {
        Bond bond = getBond(operator);
        return new BondStatus(bond.amount, isFrozen, sumSaturated(getClaims(bond).stream()), bond.paidAmount);
    }

    public BondDetails getDetails(PublicKey operator, boolean isFrozen, long releasableHeight) {
        Bond bond = getBond(operator);
        List<BondDetails.Payer> payers = bond.shares.getReturns(operator, bond.amount).stream()
                .sorted(Comparator.comparingLong(BondDetails.Payer::amount).reversed())
                .limit(BondDetails.MAX_PAYERS)
                .toList();
        return new BondDetails(
                getStatus(operator, isFrozen),
                sumSaturated(getClaims(bond).stream().filter(Credit.RankedClaim::isPriority)),
                releasableHeight,
                payers);
    }

    public void add(Credit.ToBond credit) {
        Bond bond = getOrCreateBond(credit.operator());
        bond.amount += credit.amount();
        bond.shares.addUnattributed(credit.amount());
    }

    public void add(Credit.BondPosting posting) {
        Bond bond = getOrCreateBond(posting.operator());
        bond.amount += posting.amount();
        bond.shares.add(posting.payer(), posting.amount());
    }

    public void addPayer(Credit.BondPayer payer) {
        getOrCreateBond(payer.operator()).shares.addEarlierPosting(payer);
    }

    /** Requires that every partition's {@link Credit.BondPayer} messages have arrived. */
    public void attributeEarlierPostings() {
        bondsByOperator.values().forEach(bond -> bond.shares.attributeEarlierPostings(bond.amount));
    }

    public void returnToPayers(Hash operationId, PublicKey operator) {
        Bond bond = getOrCreateBond(operator);
        // Under rules version 1 no payer is known, so all of it goes to the operator.
        for (BondDetails.Payer payer : bond.shares.getReturns(operator, bond.amount)) {
            batch.addEntry(
                    batch.isVersion2()
                            ? Entries.encodeBondReturn(operationId, operator, payer.account(), payer.amount())
                            : Entries.encodeBondRelease(operationId, operator, payer.amount()));
            batch.creditAccount(
                    payer.account(),
                    AccountMovement.of(AccountMovement.Kind.BOND_RELEASED, payer.amount(), operationId));
        }
        bond.amount = 0;
        bond.shares.clear();
    }

    public void addClaim(Credit.RankedClaim ranked, long nowMillis) {
        claimsBySpendId.put(ranked.claim().spendId(), ranked);
        addToWindows(ranked.claim(), nowMillis);
    }

    /** Adds the operators of {@code extension}, none of which has been liable, to what is unpaid of its claim. */
    public void extendClaim(Credit.RankedClaim extension, long nowMillis) {
        Credit.Claim added = extension.claim();
        Credit.RankedClaim open = claimsBySpendId.get(added.spendId());
        if (open != null) {
            List<PublicKey> operators = Stream.concat(open.claim().operators().stream(), added.operators().stream())
                    .toList();
            claimsBySpendId.put(added.spendId(), open.withRest(open.claim().amount(), operators));
            addToWindows(added, nowMillis);
            return;
        }
        EndedClaim ended = endedClaimsBySpendId.get(added.spendId());
        long unpaidAmount = ended == null ? added.amount() : ended.unpaidAmount();
        if (unpaidAmount > 0) {
            addClaim(extension.withRest(unpaidAmount, added.operators()), nowMillis);
        }
    }

    private void addToWindows(Credit.Claim claim, long nowMillis) {
        for (PublicKey operator : claim.operators()) {
            Bond bond = getOrCreateBond(operator);
            if (bond.claimIds.isEmpty()) {
                bond.windowStartMillis = nowMillis;
            }
            bond.claimIds.add(claim.spendId());
        }
    }

    public void promoteClaim(Hash spendId) {
        claimsBySpendId.computeIfPresent(
                spendId,
                (_, ranked) -> new Credit.RankedClaim(ranked.claim(), /* isPriority= */ true, ranked.releaseHeight()));
    }

    public void cancelClaim(Hash spendId) {
        claimsBySpendId.remove(spendId);
    }

    /** Pays the claims against each bond whose window ends in the open batch. */
    public void payDueClaims(long claimWindowMillis) {
        endedClaimsBySpendId.values().removeIf(ended -> ended.height() + NOTICE_DELAY_BATCHES <= batch.getHeight());
        bondsByOperator.forEach((operator, bond) -> {
            if (!bond.claimIds.isEmpty() && batch.getTimeMillis() - bond.windowStartMillis >= claimWindowMillis) {
                payClaims(operator, bond);
            }
        });
    }

    public void save(ByteWriter writer) {
        writer.writeList(List.copyOf(claimsBySpendId.values())).writeVarint(bondsByOperator.size());
        bondsByOperator.forEach((operator, bond) -> {
            writer.write(operator)
                    .writeVarint(bond.amount)
                    .writeVarint(bond.paidAmount)
                    .writeVarint(bond.windowStartMillis)
                    .writeList(bond.claimIds);
            bond.shares.save(writer);
        });
    }

    public void restore(ByteReader reader, boolean isFirstVersion) {
        SnapshotParts.readEach(reader, () -> {
            Credit credit = Credit.readFrom(reader);
            Credit.RankedClaim ranked =
                    isFirstVersion ? ((Credit.Claim) credit).toRanked() : (Credit.RankedClaim) credit;
            claimsBySpendId.put(ranked.claim().spendId(), ranked);
        });
        SnapshotParts.readEach(reader, () -> {
            Bond bond = getOrCreateBond(PublicKey.readFrom(reader));
            bond.amount = reader.readVarint();
            bond.paidAmount = reader.readVarint();
            bond.windowStartMillis = reader.readVarint();
            bond.claimIds.addAll(SnapshotParts.readAll(reader, Hash::readFrom));
            if (isFirstVersion) {
                // Version 1 never releases a bond that has paid a claim, so this was posted since the last release.
                bond.shares.addUnattributed(Accounts.addSaturated(bond.amount, bond.paidAmount));
            } else {
                bond.shares.restore(reader);
            }
        });
    }

    public void saveEndedClaims(ByteWriter writer) {
        writer.writeVarint(endedClaimsBySpendId.size());
        endedClaimsBySpendId.forEach((spendId, ended) ->
                writer.write(spendId).writeVarint(ended.unpaidAmount()).writeVarint(ended.height()));
    }

    public void restoreEndedClaims(ByteReader reader) {
        SnapshotParts.readEach(
                reader,
                () -> endedClaimsBySpendId.put(
                        Hash.readFrom(reader), new EndedClaim(reader.readVarint(), reader.readVarint())));
    }

    private void payClaims(PublicKey operator, Bond bond) {
        List<Credit.RankedClaim> claims = getClaims(bond);
        long initialAmount = bond.amount;
        // What rounding leaves of a bond that is too small for the priority claims does not go to the others.
        long unclaimedAmount = payRank(
                operator,
                bond,
                claims.stream().filter(Credit.RankedClaim::isPriority).toList(),
                initialAmount);
        payRank(
                operator,
                bond,
                claims.stream().filter(ranked -> !ranked.isPriority()).toList(),
                unclaimedAmount);
        bond.shares.scaleShares(bond.amount, initialAmount);
        bond.claimIds.clear();
    }

    /** Shares {@code budget} among {@code claims}, and returns the part of it that exceeds their sum. */
    private long payRank(PublicKey operator, Bond bond, List<Credit.RankedClaim> claims, long budget) {
        BigInteger claimed = claims.stream()
                .map(ranked -> BigInteger.valueOf(ranked.claim().amount()))
                .reduce(BigInteger.ZERO, BigInteger::add);
        BigInteger available = claimed.min(BigInteger.valueOf(budget));
        for (Credit.RankedClaim ranked : claims) {
            Credit.Claim claim = ranked.claim();
            long payment = BigInteger.valueOf(claim.amount())
                    .multiply(available)
                    .divide(claimed)
                    .longValueExact();
            if (payment > 0) {
                payClaim(operator, bond, ranked, payment);
            }
            List<PublicKey> otherOperators = claim.operators().stream()
                    .filter(other -> !other.equals(operator))
                    .toList();
            if (payment == claim.amount() || otherOperators.isEmpty()) {
                claimsBySpendId.remove(claim.spendId());
                endedClaimsBySpendId.put(claim.spendId(), new EndedClaim(claim.amount() - payment, batch.getHeight()));
            } else {
                claimsBySpendId.put(claim.spendId(), ranked.withRest(claim.amount() - payment, otherOperators));
            }
        }
        return budget - available.longValueExact();
    }

    private void payClaim(PublicKey operator, Bond bond, Credit.RankedClaim ranked, long payment) {
        Credit.Claim claim = ranked.claim();
        bond.amount -= payment;
        bond.paidAmount = Accounts.addSaturated(bond.paidAmount, payment);
        batch.addEntry(Entries.encodeClaimPayment(claim.spendId(), operator, claim.payee(), payment));
        batch.creditAccount(
                claim.payee(),
                new StoredMovement.Inline(
                        AccountMovement.of(AccountMovement.Kind.CLAIM_PAID, payment, claim.spendId())),
                ranked.releaseHeight());
        if (batch.isVersion2()) {
            batch.broadcast(new Credit.ClaimPaymentNotice(claim.spendId(), claim.payee(), payment));
        }
    }

    private static long sumSaturated(Stream<Credit.RankedClaim> claims) {
        return claims.mapToLong(ranked -> ranked.claim().amount()).reduce(0, Accounts::addSaturated);
    }

    private List<Credit.RankedClaim> getClaims(Bond bond) {
        return bond.claimIds.stream()
                .map(claimsBySpendId::get)
                .filter(Objects::nonNull)
                .toList();
    }

    private Bond getBond(PublicKey operator) {
        return bondsByOperator.getOrDefault(operator, new Bond());
    }

    private Bond getOrCreateBond(PublicKey operator) {
        return bondsByOperator.computeIfAbsent(operator, _ -> new Bond());
    }
}
