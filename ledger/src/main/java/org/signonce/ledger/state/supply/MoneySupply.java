package org.signonce.ledger.state.supply;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.state.account.Accounts;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Creates and destroys the money of one partition. Partition 0 decides every mint, so a reference and a cap each have one
 * authority. A redemption is decided by the partition of its account.
 */
public final class MoneySupply {
    private final PublicKey issuerKey;
    private final long maxIssuedTotal;
    private final OpenBatch batch;
    private final Accounts accounts;
    private final Minters minters = new Minters();
    private final SupplyLog log;
    private long issuedTotal;
    private long redeemedTotal;

    public MoneySupply(LedgerRouting routing, PartitionData data) {
        NetworkParameters parameters = routing.directory().parameters();
        issuerKey = parameters.issuerKey();
        // Limiting each partition's share keeps every sum of balances within a long.
        maxIssuedTotal = Long.MAX_VALUE / 2 / routing.getPartitionCount();
        batch = data.batch();
        accounts = data.accounts();
        log = new SupplyLog(parameters.networkId(), data);
    }

    public Minters getMinters() {
        return minters;
    }

    public SupplyLog getLog() {
        return log;
    }

    /** Returns what this partition has issued minus what it has redeemed, which can be negative. */
    public long getNetIssuedTotal() {
        return issuedTotal - redeemedTotal;
    }

    public long getIssuableAmount() {
        return maxIssuedTotal - issuedTotal;
    }

    public Outcome issueMoney(SignedOperation signed, Operation.Issue issue) {
        if (issue.amount() > getIssuableAmount()) {
            return Outcome.LIMIT_EXCEEDED;
        }
        batch.addEntry(Entries.encodeIssue(signed.id(), issue.account(), issue.amount()));
        batch.recordMovement(
                issue.account(), AccountMovement.of(AccountMovement.Kind.ISSUE, issue.amount(), signed.id()));
        accounts.credit(issue.account(), issue.amount());
        recordChange(SupplyChange.Kind.ISSUE, signed, issue.account(), issue.amount(), null);
        return Outcome.APPLIED;
    }

    /** The caller adds {@code amount} to the bond. */
    public void issueGenesisBond(PublicKey operator, long amount) {
        issuedTotal += amount;
        batch.addEntry(Entries.encodeGenesisBond(issuerKey, operator, amount));
        log.addChange(new SupplyChange(
                SupplyChange.Kind.GENESIS_BOND, batch.getHeight(), Hash.ZERO, issuerKey, operator, amount, null));
    }

    /** A repetition succeeds even if the cap is exhausted, because it creates nothing. */
    public Outcome mintMoney(SignedOperation signed, Operation.Mint mint) {
        if (!minters.isActive(signed.signer())) {
            return Outcome.UNAUTHORIZED;
        }
        SupplyChange first = log.findMint(mint.reference());
        if (first != null) {
            return decideRepetition(first, mint.account(), mint.amount());
        }
        if (mint.amount() > minters.getRemainingAmount(signed.signer())) {
            return Outcome.CAP_EXCEEDED;
        }
        if (mint.amount() > getIssuableAmount()) {
            return Outcome.LIMIT_EXCEEDED;
        }
        minters.addMintedAmount(signed.signer(), mint.amount());
        batch.addEntry(Entries.encodeMint(signed.id(), signed.signer(), mint));
        batch.creditAccount(mint.account(), AccountMovement.of(AccountMovement.Kind.ISSUE, mint.amount(), signed.id()));
        recordChange(SupplyChange.Kind.MINT, signed, mint.account(), mint.amount(), mint.reference());
        return Outcome.APPLIED;
    }

    /** @param debit debits the signer by the amount and returns {@code APPLIED}, or returns a refusal */
    public Outcome redeemMoney(SignedOperation signed, Operation.Redeem redemption, Supplier<Outcome> debit) {
        SupplyChange first = log.findRedemption(new RedemptionQuery(signed.signer(), redemption.reference()));
        if (first != null) {
            return decideRepetition(first, signed.signer(), redemption.amount());
        }
        Outcome outcome = debit.get();
        if (outcome == Outcome.APPLIED) {
            batch.addEntry(Entries.encodeRedemption(signed.id(), signed.signer(), redemption));
            recordChange(
                    SupplyChange.Kind.REDEMPTION, signed, signed.signer(), redemption.amount(), redemption.reference());
        }
        return outcome;
    }

    public Outcome changeMinter(SignedOperation signed, Operation.MinterChange change) {
        Outcome outcome = minters.decideChange(change, issuerKey);
        if (outcome == Outcome.APPLIED) {
            batch.addEntry(Entries.encodeMinterChange(signed.id(), signed.signer(), minters.applyChange(change)));
            batch.broadcast(new Credit.Registration(signed.signer(), change));
        }
        return outcome;
    }

    public void saveIssuedTotal(ByteWriter writer) {
        writer.writeVarint(issuedTotal);
    }

    public void restoreIssuedTotal(ByteReader reader) {
        issuedTotal = reader.readVarint();
    }

    /** Writes the state that exists from rules version 5 on. */
    public void saveBankState(ByteWriter writer) {
        minters.save(writer.writeVarint(redeemedTotal));
        log.save(writer);
    }

    public void restoreBankState(ByteReader reader) {
        redeemedTotal = reader.readVarint();
        minters.restore(reader);
        log.restore(reader);
    }

    private static Outcome decideRepetition(SupplyChange first, PublicKey account, long amount) {
        return first.account().equals(account) && first.amount() == amount
                ? Outcome.ALREADY_APPLIED
                : Outcome.REFERENCE_REUSED;
    }

    private void recordChange(
            SupplyChange.Kind kind,
            SignedOperation signed,
            PublicKey account,
            long amount,
            @Nullable BankReference reference) {
        if (kind == SupplyChange.Kind.REDEMPTION) {
            redeemedTotal += amount;
        } else {
            issuedTotal += amount;
        }
        log.addChange(
                new SupplyChange(kind, batch.getHeight(), signed.id(), signed.signer(), account, amount, reference));
    }
}
